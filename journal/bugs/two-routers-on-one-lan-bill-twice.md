# A packet paid twice if it crossed an attached link between two routers

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** Two routers were attached to one LAN, and the first routed by the second across it. The bill was doubled, with no gap, and a full cap of 20 Mbps passed 4.8 to 6.5.

**Cause.** The packet came in at an attached device of each, and nothing in it says that it has paid.

**Fix.** From level 2, attached servers tell each other the addresses of their attached devices. A router leaves the cap and the bill of a packet's source to the next one, if the route's gateway and the frame's link address are both among those, and were named within a second. The barrier tells the programs of the route, by the packet's priority. If a member's packet goes to such a link address without all that, or as soon as it is known, the second is a gap.

**Tests.** `MixedRegion.test_a_packet_pays_once_though_the_link_*`, and those around it. The finder's case now has an exact bill and 20.0 Mbps.

**Cost.** Each attached server sends every other server a datagram for each 16 addresses every 10 s, and those on its own subnets ten times a second. Only a router with such neighbours takes more look-ups for each packet, one of them in nftables. That was not timed. A reload under such traffic makes a gap, and so does a rule of yours that sets those packets' priority.

**What failed.** The tester of the fixes for routers (a model) got four times the cap past the first form, in four ways. The first three have tests now.

| the first form | so | now |
| --- | --- | --- |
| It believed a gateway for ten minutes | A detached router opened the one before it | For a second, and not after an orderly stop |
| It left the destination's cap to the next router too | Nobody policed a member behind that one's NAT, or its unattached device | Only the source's |
| It let all packets of such a source in unpaid | A transparent proxy took them for free | Only that flow's, and they count as [unseen](packets-past-the-exit-skip-the-cap.md) |
| It believed a gateway on any device | A customer could take its link address, and so its link-local one | Only on the device whose subnet it is in |

**Open.** A destination still pays at both routers, as the first cannot know whether the second will police it. The second marks that as a gap, if its own end of the link is attached: `test_known_issue_a_download_across_*` and `test_known_issue_so_does_a_download_if_only_*`. A source pays twice too, with no gap, until the first router's process has heard the second: `test_known_issue_it_pays_once_though_*`. By reading, so it does before `upgrade finish`, over an unnumbered link, or to an address on a bridge of which only ports are attached.

**What was rejected.** Only by reasoning. If the second router spared what comes from the first one's link address, a customer could send from that. If the first went by the link address alone, a customer could claim it by ARP.
