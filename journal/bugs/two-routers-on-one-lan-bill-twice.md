# A packet paid twice if it crossed an attached link between two routers

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** Two routers were attached to one LAN, and the first routed by the second across it. The bill was doubled, with no gap, and a full cap of 20 Mbps passed 4.8 to 6.5.

**Cause.** The packet came in at an attached device of each, and nothing in it says that it has paid.

**Fix.** From level 2, attached servers tell each other the addresses of their attached devices. A router leaves a packet's caps and its bill to the next one, if the route's gateway and the frame's link address are both among those. The barrier tells the programs of the route, by the packet's priority. If packets take a gateway as soon as it is known, the second is a gap.

**Tests.** `MixedRegion.test_a_packet_pays_once_though_the_link_*`, and those around it. The finder's case now has an exact bill and 20.0 Mbps.

**Cost.** Each attached server sends every other server a datagram for each 16 addresses, every 10 s. A router that shares a subnet with another's attached device takes one more look-up in nftables for each packet that it routes. That was not timed. A reload under such traffic makes a gap, as the new process must ask again.

**Open.** A download still pays twice if only the sender's end of the link is attached, as the next router may not police it: `test_known_issue_so_does_a_download_if_only_*`. By reading, so does any packet before `upgrade finish`, over an unnumbered link, or to an address on a bridge of which only ports are attached.

**What was rejected.** Only by reasoning. If the second router spared what comes from the first one's link address, a customer could send from that. If the first went by the link address alone, a customer could claim it by ARP.
