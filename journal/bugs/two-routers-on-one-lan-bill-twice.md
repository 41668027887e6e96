# Open: a packet pays twice if it crosses an attached link between two routers

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** Two routers were attached to one LAN, and the first routed by the second across it. The bill was doubled, with no gap, and a full cap of 20 Mbps passed 4.8 to 6.5.

**Cause.** The packet came in at an attached device of each, and nothing in it says that it has paid.

**In part.** The bill now has its gap. From level 2, attached servers tell each other the addresses of their attached devices. A router marks the second if it routes a member's packet to such a device, or charges the destination of one that has come from there. Give the routers a link of their own.

There is still no gap if only the sender's end of the link is attached, or if the two processes have not heard each other for a minute. By reading, nor is there before `upgrade finish`, over an unnumbered link, or to an address on a bridge of which only ports are attached.

**Tests.** The four `test_known_issue_a_packet_pays_once_though_*` in `tests/network/test_attach_region.py` bound the bill by twice what was sent, and two require the gap.

**Cost.** Each attached server sends every other server a datagram for each 16 addresses, every 10 s. By reading, a member's packet for a neighbour that claims the other router's link address marks a sound bill. That router's [own packets](fellow-own-packets-mark-all-bills.md) did too.

**What failed.** The commit "Leave a packet to the next router if that has it pay too" made the finder's case exact, at 20.0 Mbps. The tester of the fixes for routers (a model) then got four times the cap past it, unbilled, in four ways:

- A gateway was still believed after its router had been detached.
- Nobody policed a destination behind the next router's NAT, or its unattached device.
- All packets of such a source came in unpaid, and a transparent proxy took them.
- A customer on another link took the gateway's link address, and so its link-local one.

The commit "Leave only a source's charge to the next router..." closed the first three in the finder's scripts, but a destination paid twice again. Both were taken out, as a router that waives a charge on another's word can pass a cap, which is worse than this bug.

**What the last mend gave up.** The tester of the routers' fixes (a model) had the second router take a member's upload at an address on `lo`, and pass it on by NAT. It was billed twice with no gap, where there had been one. We kept the mend, as before it one ping of such an address marked every customer's bill. That case has no test of its own.
