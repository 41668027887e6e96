# inner-tunnel-damaged

**Showed.** With offloads on, TCP in a customer's own overlay, or behind an IPv6 routing header, left with a wrong checksum and never connected.

**Cause.** Only the first transport header was examined, and no source route followed. Linux leaves the innermost checksum undone, and computes the tunnel's as if it were done.

**Fix.** `packet/layer` follows routing headers and IPv4 source routes, and finds a tunnel's packet by its header and length, whatever the port or format. The innermost checksum is finished only if that makes the tunnel's own right,
so a captured packet that travels as data is left alone. What cannot be followed is counted in `server_unfinishable_packets_total`, whose help names the remedy.
A capture showed that Linux cuts an overlay's packets before they enter a second tunnel, so they are not cut here.

**Tests.** `InnerTunnel.*`, and `test_tcp_in_an_overlay_or_behind_a_routing_header_arrives_whole` in `tests/network/test_customers.py`. Geneve, GRE and IPIP were tried only on packets that the test builds.

**Cost.** Each finished UDP packet is searched at 33 offsets; the time was not measured.

**Left.** A tunnel of an unknown IP protocol, or with over 64 bytes of header, is neither finished nor counted: it cannot be told from data. The manual says so, and `InnerTunnel.KnownIssue*` shows it.

**Review.** The reproduction passes. The unit tests and the one on kernel tunnels fail when no inner layer is followed. Nothing new was found.

**Review.** An independent tester found flows in a customer's VXLAN of which every datagram arrived damaged. A tunnel's checksum is constant for a flow and a size, and for one in 65,536 it equals the pseudo-header's sum, so the search stopped at the tunnel.
It now goes on inside, and takes the innermost checksum that completes the tunnel's. `InnerTunnel.ATunnelsChecksumThatLooksUndone*` tries every port, at two depths.
That test found a twin: a port or a MAC address could pass for an IPv6 header at one packet size. A header that no EtherType or protocol announces now counts only if no better one follows (`AMacAddressDoesNotPass*`).

**A finished packet was cut.** By the same chance one finished TCP packet in 65,536 over `inner_mtu` looked undone, and was cut into sound pieces. No byte tells it from an offloaded packet whose checksum comes out so.
Leaving every such packet whole was rejected: the offloaded one would then be too long for a narrow inner path, and be lost. `packet/offload_memory` keeps a bit for each of 65,536 flow hashes, which says whether that flow was last seen offloaded.
A packet whose checksum is right as it stands is cut only in such a flow, or if it would not fit the next hop. `FinishedSegment.*` has the cases, and the first failed before.
It can still err if the flow shares its bit with a busy one of the other kind. It costs a hash for each long or unfinished packet, which was not timed.
