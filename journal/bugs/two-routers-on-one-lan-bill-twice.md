# Open: a packet pays twice if it crosses an attached link between two routers

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it shows.** Two routers are attached to one LAN, and the first routes by the second across it. The bill is doubled, with no gap, and a full cap of 20 Mbps passes 4.8 to 6.5.

**Cause.** The packet comes in at an attached device of each.

**Still open.** Give the routers a link of their own.

**Test.** `test_known_issue_a_packet_pays_once_though_the_link_*` in `tests/network/test_attach_region.py` bounds the bill by twice what was sent.

**What was tried.** Only reasoning. Nothing in the packet says that it has paid. The servers could tell each other their link addresses, but a customer on that LAN could then use one and pass its cap.
