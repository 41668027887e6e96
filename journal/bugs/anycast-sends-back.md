# anycast-sends-back

**Showed.** A border with an anycast address, set up as the manual said, got its own packets back whenever they were for no member: neighbour solicitations, and everything on trial without a table.

**Cause.** The manual's tunnels had no `local`, so they sent from each machine's own address, and the rule "from one next hop to the other" never fitted. Solicitations also lacked the rule that ARP has.

**Fix.** The manual's commands give each tunnel its side's address. A server warns once of a datagram from neither next hop, and sends a solicitation for a member to the customer side.
Without a table nothing but the sender's address tells the direction, so a tunnel without `local` still fails then.

**Tests.** `test_anycast_sides_get_none_of_their_own_packets_back` and `test_an_endpoint_that_is_no_next_hop_finds_a_member_over_ipv6` in `tests/network/test_customers.py`, and `Solicitation.NamesTheAddressThatItAsksFor`.

**Cost.** Existing anycast sides need `ip link set vx0 type vxlan local ADDRESS`.

**Review.** The first reproduction still failed without a table, because the tests' network made its tunnels before it knew the next hops, and so not as the manual says. It now takes `local` from the region's file, and the reproduction passes.
No server can mend a tunnel without `local`: with no table, its datagram is the same whichever side sent it. Sending it to both next hops would break "at most once", and teach a bridge that its own hosts are behind the tunnel.
