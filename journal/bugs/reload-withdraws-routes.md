# A reload failed `/readyz` for some tens of milliseconds

**Found by** CI, in `test_keeps_the_traffic_the_cap_the_routes_and_the_bill`.

**Cause.** Once a reload [stopped in order again](quick-reload-loses-bytes.md), the old process answered 503 as it left, its port closed, and the new one answered 503 until it had its devices.
A router that probed just then withdrew the routes.

**Why it was missed.** That check is a floor, and every earlier run had been on a busy machine, which made it invalid. It failed every time. An invalid floor deserves a look, above all just after a change.

**Fix.** The new process keeps the old one's health port. If the old one was ready, each answers 200 with `handing over`, for at most a second. A standby already did so after a takeover.

**Test.** The same one, unchanged.
