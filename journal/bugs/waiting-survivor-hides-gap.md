# An allocator that waited before `--trust-disk` hid a lost server

**Found by** the tester of the operator's tools (a model).

**How it showed.** The one surviving allocator ran for 8 s before the operator turned to `--trust-disk`. The bill then had 201,000 of 1,202,000 bytes, and no gap.

**Cause.** The lost period began at the newest second that the book had when it was opened. A waiting allocator still books the servers that it knows, which moved that second up to the present.

**Fix.** The book stores how far it has followed the roster, and that mark moves only while its replica is in step with a majority. The lost period begins there. Besides, a server that other servers' statements name, and of which the book has no account, is now a gap outside lost periods too.

**Tests.** `UnprovenTimeTest.ImagesThatRunBefore*`, `UnprovenTimeTest.AServerThatOnlyTheOthersRostersName*` and `ExactOrMarkedTest.*`.

**Cost.** One more table of one row in an allocator's `telemetry.db`, which 0.4.0 ignores. It is written about once a second at most.

**Ruled out.** Taking the servers' whole two days as lost, which turns every earlier outage into a gap.
