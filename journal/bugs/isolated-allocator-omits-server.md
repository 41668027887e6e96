# An allocator that was cut off from all left a server out of its bill

**Found by** the tester of bills (a model).

**How it showed.** An allocator missed a server's addition, and then lost the old servers too. It billed 200 of 1,000 kB with no gap.

**Cause.** It asked the servers for their roster's version at each call, and took silence for agreement. The statements that it had booked named the new server, but it read those lists only in lost periods.

**Fix.** While a replica is not in step with a majority, the time since it last was needs the same proof as a lost period.

**Tests.** `UnprovenTimeTest.AReplicaThatIsCutOffFromAll*` and `UnprovenTimeTest.AnOutageIsAGapOnlyUntil*`.

**Cost.** While the majority is lost, the seconds in which no server had a lease show as a gap of `unknown`. It closes when the majority is back.
