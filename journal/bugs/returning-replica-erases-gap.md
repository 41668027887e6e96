# A replica that returned erased a dead server's gap from every book

**Found by** an independent tester.

**How it showed.** A replica was down while a server forwarded unheard into the next interval, was killed, and was removed with `--powered-off`. When the replica came back, all three billed that interval 0 with no gap, where 800,000 bytes had passed.
Its book had the server as removed already: from an earlier drain, or because 0.2.0 had kept it and noted no removals.

**Cause.** Books take the earliest removal that is not before the server's last statement. A book raised its own to that statement before it told of it, so an outdated removal passed the test.

**Fix.** A book tells its removal as it is, and gives up one that is before the last statement for another book's. When a name comes back, a book notes that the server outlasted its removal, in case no statement follows.

**Tests.** `ReturningReplicaTest.*` in `telemetry_test`. The tester's four cases pass, one run each.

**Cost.** If a server is heard after its removal with `--powered-off`, its gap may run to when the last replica noticed that removal.
