# A meter that reserved nothing never forgot its raises

**How it showed.** With `never_hold`, the owner's work for one cap grew from 8 ms in its first minute to 444 ms in its thirtieth. A server's lent meter grew by about an entry a second.

**Cause.** `Meter::raises_` was pruned only by `try_reserve()`, which neither a pool without asks nor a lent meter calls. Each cut walks the list.

**Fix.** `Meter::raise()` prunes before it adds. Pools and slices share that code. A lent meter's log is pruned whenever its lane closes, which is also the only time that it grows.

**Tests.** `enforce_test Raises.AreForgottenByAMeterThatReservesNothing`.

**Cost.** None.

**Review.** The test fails without the fix.
