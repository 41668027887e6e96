# slow-start-outruns-its-slice: CUBIC settles far below a large cap

**Open, but rarer.** Found by the simulator's family `downloads`.

**How it showed.** With 20 or 100 ms, CUBIC got as little as a tenth of a shaper's goodput over 10 s.

**Cause.** The first windows come at the speed of the sender's link, and overflowed a default slice before their mean rate was
worth a report. That ends the slow start, after which CUBIC grows by a few percent a second.

**Fix.** TCP that draws its lane down [asks for the cap's room](../slow-start.md) at once.

**What is left.** Several servers each get a part of that room, while their windows come in turns. Seed 66 gets 60%, where it had 48%.
Through one real router, eight flows once got 26% of 10 Gbps at 20 ms, and once 3% of 2 Gbps at 100 ms. Neither lost a packet,
so some delay ended their slow starts. Whether it was the router's or the rig's is not known, but `tbf` had no such run.

**Tests.** `Downloads.ASlowStartOnOneServer*`, `FastTcp.OneWindow*` and seed 111 of `DownloadSeeds`.
`Downloads.KnownIssue*` shows the rest.
