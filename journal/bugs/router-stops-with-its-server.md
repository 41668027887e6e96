# A router forwards nothing while its server is down

**Found by** the reviewer who listed the known bugs of 0.4.0 (a model), in the manual.

**How it showed.** After a crash and a start at once, nothing passed for 1.9 to 2.9 s, on three busy cores.

**Cause.** Only the daemon renews the lease, and the kernel passes nothing without one.

**Fix.** [A standby](../standby.md) takes over. `tests/network/test_attach_standby.py` and the second checker's part `daemons` test it.

**Still open.** Unless an [outage policy](../outage-policy.md#with-no-daemon) is set, it is as before if both processes die, or the second is not ready yet. A server without a lease has nothing to hand
over, so its standby waits as at a start.

**Test.** `test_known_issue_forwards_while_its_server_restarts_*` in `tests/network/test_attach_known_issues.py`, and
`test_known_issue_takes_over_without_allocators_*`. They require the cap throughout, and a full second afterwards.
