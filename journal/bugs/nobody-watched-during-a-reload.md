# Nobody watched the server during a reload, or its standby ever

**Found by** the tester of routers (a model).

**How it showed.** A server that was stopped 0.3 s into a reload left its router dark for good. A standby that was stopped still
counted as ready.

**Cause.** The reload had dismissed the standby, and asked for the estate only after loading its programs. A standby said just once
that it was ready.

**Fix.** A successor asks as it connects. A standby repeats its word, and is replaced after 3 s without it.

**Test.** `test_a_reload_takes_over_from_a_server_that_stops_*` and `test_a_standby_is_replaced_*` in `tests/network/test_attach_standby.py`.
