# A replica that missed a server's addition billed too little, with no gap

**How it showed.** A replica was down while a server joined and forwarded. Back with its old roster, it billed nothing for that server and showed no gap, until its next comparison with a replica that knew. During an outage of the others that never came.

**Cause.** A report counted only the servers in the replica's own book.

**Fix.** Each usage call also asks the other replicas when each server came and went. If no majority answers, it asks the servers for the versions of their rosters, and answers 503 if one is newer than its own.
It also does if it has never heard a server of its roster and cannot reach it.
A replica that reaches no server shows a gap for each one that it knows.

**Tests.** `MissedServerTest.*` in `telemetry_test`. `FleetChangesTest` no longer leaves such replicas out: 10 of 900 seeds failed without the rule for a server never heard, and one still does (499).

**Still open.** A replica misses both a server's addition and its removal, gets the newest roster, and loses the other replicas before it has compared books with one. Until one is back, its bill lacks that server with no gap
(`MissedServerTest.KnownIssue*`). The comparison starts as soon as the replica's monitor runs, so the window is short. A fix would store the roster's version as of the last comparison, and was not built.

**Cost.** About 20 bytes for each server, from each replica, in each call. A call waits up to 700 ms for a replica that has just died, and up to 200 ms more without a majority.

**Tried.** A gap in place of the 503 needs the time of the addition, which servers do not store.
