# Packets from one member's tunnel into another's pay their source twice

**Found by** the second tester of routers (a model).

**How it showed.** A sender with 30 Mbps offered 40 to a receiver with 20. 14.5 to 15.3 Mbps arrived, and up to 3 packets were overtaken in 3 s. The test gets 57 to 64% of the cap.

**Cause.** By reading: a packet that comes out of a tunnel pays its source at the next tunnel, and again below that when it waits for its destination.

**Still open.** Attach the sender's tunnel itself.

**Test.** `test_known_issue_packets_from_one_tunnel_into_another_*` in `tests/network/test_attach_known_issues.py`. It requires the cap, and 40% of it.

**What was tried.** Only reasoning. They could go through unpaid, as [others do](tunnel-between-members-pays-twice.md). But then all of them would pay their source the outer length, and once for each copy that the tunnel makes.
