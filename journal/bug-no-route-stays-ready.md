# A server without a route stayed ready

**How it showed.** With `ip route add unreachable NEXT_HOP` on one of three servers, 66% of the cap arrived, for good. The server was ready, kept its share, and billed what it lost.

**Cause.** The probe for the next hop's MTU saw the missing route and took it for an unknown MTU. Only a counter heard that the kernel refused each send.

**Fix.** The probe says that there is no route. Forwarding threads then drop that hop's packets before policing, so they are no demand and no usage, and count them as `not_sent` for the group and `no_route` for the server.
The control thread probes by itself, since routers send nothing to a server that is not ready. It logs the change and fails readiness, which reaches `status` through the heartbeats.

**Tests.** `tests/network`: `test_a_server_without_a_route_is_not_ready_and_bills_nothing_that_it_loses`.

**Cost.** One more probe of each next hop every 200 ms. A server with two next hops is not ready while either has no route.

**Not covered.** A firewall that refuses the sends leaves the server ready, though nothing is billed and the drops are named. A next hop that is routed but dead cannot be seen from here.

**Review.** The first reproduction passes. Nothing was found beyond the two cases above.
