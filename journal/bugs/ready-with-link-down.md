# An attached server without a link stayed ready

**Found by** the tester of routers (a model).

**How it showed.** With its only attached device down, `/readyz` gave 200, so routers kept sending it traffic.

**Cause.** Readiness asked only whether the programs were in place.

**Fix.** It also takes a link on at least one attached device. Asking for all would withdraw a router that still serves the customers on its
other devices.

**Tests.** `test_is_not_ready_without_a_link`.

**Cost.** None.
