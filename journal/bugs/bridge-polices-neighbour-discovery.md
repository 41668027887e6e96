# A bridge policed neighbour discovery

**Found by** the tester of routers (a model).

**How it showed.** With its ingress blocked, a member could send no IPv6.

**Cause.** The gateway's answer goes to a global address.

**Fix.** Neighbour discovery is free while its hop limit is 255, which no routed packet has.

**Test.** `Packets.test_a_member_finds_its_neighbours_across_a_bridge_though_its_ingress_is_blocked` in `tests/network/test_attach_packets.py`.

**Cost.** It has no allowance. Hosts on one link could already use link-local addresses for free.
