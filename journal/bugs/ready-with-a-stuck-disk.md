# ready-with-a-stuck-disk: an allocator was ready before its disk had its log

**Found by** a review of [ready-before-recovered](ready-before-recovered.md) (a model).

**How it showed.** In the simulator of consensus, a replica whose disk had taken nothing passed for recovered. A second disk was then replaced, and one term had two leaders.

**Cause.** `/readyz` spoke of the log in memory, and failed only once a write had failed.

**Fix.** It also fails until the disk has the term and the entries with which the replica became current, and while a write has taken longer than a call may.

**Tests.** `GateTest.AReplicaIsNotSavedUntilItsNewDiskHasTheLogNorWhileThatIsStuck`.

**Cost.** Readiness can come one write later. Leases and reads do not wait for it.
