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

**Meanwhile,** have the switch keep link addresses for longer than the routers keep ARP entries, or block unknown unicast
on the hypervisors' switch ports.

**Test.** `test_known_issue_does_not_bill_what_a_switch_floods_*`.
