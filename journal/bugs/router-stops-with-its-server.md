# A router forwards nothing while its server is down

**Found by** the helper who listed the known bugs of 0.4.0 (a model), in the manual.

**How it showed.** After a crash and a start at once, nothing passed for 1.9 to 2.9 s, on three busy cores.

**Cause.** Only the daemon renews the lease, and the kernel passes nothing without one.

**Still open.** Another router must take the traffic. A reload is much quicker than a stop and a start.

**Test.** `test_known_issue_forwards_while_its_server_restarts_*` in `tests/network/test_attach_known_issues.py`. It requires the cap throughout, and a full second afterwards.

**What was tried.** Nothing new. Passing packets meanwhile would break the caps, and [a caretaker](../handover.md) would keep a stopped server forwarding.
