# XDP followed a route for 29 s after it had expired

**Found by** the tester of routers (a model).

**How it showed.** An IPv6 route with `expires 2` was followed until Linux collected it.

**Cause.** Linux sends no notice when a route expires.

**Fix.** A route with a lifetime is left to the kernel.

**Tests.** `test_follows_no_route_that_has_expired`.

**Cost.** Routes from router advertisements get no gain from XDP.
