# slow-start-outruns-its-slice: CUBIC settles far below a large cap

**Open for a round trip of 100 ms on several servers.** Found by the simulator's family `downloads`.

**How it showed.** With 20 or 100 ms, CUBIC got as little as a tenth of a shaper's goodput over 10 s.

**Cause.** The first windows come at the speed of the sender's link, and overflowed a default slice before their mean rate was
worth a report. That ends the slow start, after which CUBIC grows by a few percent a second.

**Fix.** TCP that draws its lane down [asks for the cap's room](../slow-start.md) at once.

**What is left.** Several servers each get a part of that room, while their windows come in turns. Seed 66 gets 60%, where it had 48%.

**Tests.** `Downloads.ASlowStartOnOneServer*`, `FastTcp.OneWindow*` and seed 111 of `DownloadSeeds`.
`Downloads.KnownIssue*` shows the rest.
