# Open: every hypervisor bills the frames that a switch floods

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A hypervisor's uplink got frames for a link address that none of its guests had, and for a member that
lived elsewhere. All 1,248,800 bytes were billed to that member, with no gap. It was the same by `uplinks` and by
`"attach": ["tap*"]`.

**Cause.** A switch sends a frame out of all its ports if it does not know the receiver, as after a guest has stopped, or
when its entry has aged out. The frame then crosses a port of each hypervisor on that LAN: the uplink, or the other
guests' TAPs. Copies pay once within one machine, but no machine knows of another's. So each one charges the member's
ingress cap, and bills it.

**What would mend it.** The program could ask whether the bridge has learnt the receiver. But a silent guest's frames are
flooded too, and they must not pass a block. So it would have to know which guests are on which machine.

**Tried: a gap,** whenever the bridge sends a member's unicast frame out of a second port. It is two lines in `joins_flood()`. Each row is one run of 8 s, with one frame a second.

| the member is | the list | seconds of gap |
| --- | --- | --- |
| on another machine | `attach`, with two guests | 8 |
| on another machine | `uplinks` | 0, as only the uplink's hook sees the frame |
| a guest here, which the bridge has not learnt. Its bill is right | `attach` | 9 |

A gap marks every group's bill. So one stranger's packet a second, for any stopped guest on the LAN, would mark all bills for good, and still leave the bytes in the wrong one. It was not kept.

**No rule on one machine is exact.** Take a frame for a link address from which no guest has sent. In one history a guest here takes it, as a guest can name any address in its answers to ARP. In the other, a guest on another machine does so. The host sees the same, since a TAP does not tell what its guest discards.
So it bills both, or gives the first guest free downloads, or drops what a silent guest is owed. `bridge link set dev TAP flood off` chooses the last, under `attach`.

**Meanwhile,** have the switch keep link addresses for longer than the routers keep ARP entries, or block unknown unicast
on the hypervisors' switch ports.

**Test.** `test_known_issue_does_not_bill_what_a_switch_floods_*`.
