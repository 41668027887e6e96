# A standby did not take over from a server whose health port hung

**Found by** the independent checker, who held each thread of a router still. With that of the health port held, `/readyz` gave no answer, so the router would lose its routes.

**Fix.** The control thread asks that thread for a sign of life four times a second. After 2 s without one it stops counting its turns, and the standby takes over as from any
server that stands still. Only time in which the control thread ran counts. A server without a standby goes on forwarding, which is why this is no missed duty.

**Test.** `test_takes_over_from_a_health_port_that_hangs` in `tests/network`.
