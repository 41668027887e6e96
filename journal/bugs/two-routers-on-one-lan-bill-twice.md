# Open: a packet pays twice if it crosses an attached link between two routers

**Since [ports](../port-devices.md):** Routers no longer tell each other their addresses, so the double bill has no gap. The rest of this page is about release 0.5.0.

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** Two routers were attached to one LAN, and the first routed by the second across it. The bill was doubled, with no gap, and a full cap of 20 Mbps passed 4.8 to 6.5.

**Cause.** The packet came in at an attached device of each, and nothing in it says that it has paid.

**In part.** The bill now has its gap. From level 2, attached servers tell each other the addresses of their attached devices. A router marks the second if it routes a member's packet to such a device, or charges the destination of one that has come from there. Give the routers a link of their own.

There is still no gap if only the sender's end of the link is attached, or if the two processes have not heard each other for a minute. By reading, nor is there before `upgrade finish`, over an unnumbered link, or to an address on a bridge of which only ports are attached.

**Tests.** The five `test_known_issue_a_packet_pays_once_though_*` in `tests/network/test_attach_region.py` bound the bill by twice what was sent, and three require the gap.

**Cost.** Each attached server sends every other server a datagram for each 16 addresses, every 10 s. By reading, a member's packet for a neighbour that claims the other router's link address marks a sound bill. That router's [own packets](fellow-own-packets-mark-all-bills.md) did too.

**What failed.** The commit "Leave a packet to the next router if that has it pay too" made the finder's case exact, at 20.0 Mbps. The tester of the fixes for routers (a model) then got four times the cap past it, unbilled, in four ways:

- A gateway was still believed after its router had been detached.
- Nobody policed a destination behind the next router's NAT, or its unattached device.
- All packets of such a source came in unpaid, and a transparent proxy took them.
- A customer on another link took the gateway's link address, and so its link-local one.

The commit "Leave only a source's charge to the next router..." closed the first three in the finder's scripts, but a destination paid twice again. Both were taken out, as a router that waives a charge on another's word can pass a cap, which is worse than this bug.

**At the second router's own address.** The tester of the routers' fixes (a model) had the second router take a member's upload at an address on `lo`, and pass it on by NAT. 749,000 bytes were billed twice with no gap, since the first router [no longer marks](fellow-own-packets-mark-all-bills.md) what is for such an address. Only the second can tell that from a ping, so it now marks the gap itself. Routers also tell each other the link addresses of their other devices. The entry notes a member whose packet has come from one of those for the machine, and an exit marks the second if such a packet leaves. `test_known_issue_a_packet_pays_once_though_the_second_passes_it_on_*` requires that gap, and `test_nor_does_what_stays_at_such_an_address_*` that a packet which stays makes none.

By reading, that marks a sound bill if no router has billed the member before, as the first does not say whether it has. Exempting only the link's own address again would have let one ping mark every bill.
