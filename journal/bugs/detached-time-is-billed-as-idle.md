# What a detached router forwarded was billed as idle time

**Found by** the tester of bills (a model).

**How it showed.** A server was stopped and detached, and its router forwarded 8 MB. After the next start the bill had 0.1 of 8.1 MB, and no gap.

**Cause.** A server states all time since a planned stop as idle. `detach` opened the router and left no trace of that.

**Fix.** `detach` sets the mark that a crash leaves. So does an attached server that starts and finds no barrier, as after a boot without the barrier's unit.

**Tests.** `test_time_in_which_the_router_was_open_is_a_gap` in `tests/network`.

**Cost.** A router whose barrier is deleted while its server is stopped shows a gap for that stop, even if it forwarded nothing.
