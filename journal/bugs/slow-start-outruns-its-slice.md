# slow-start-outruns-its-slice: CUBIC settles far below a large cap

**Open, but rarer.** Found by the simulator's family `downloads`.

**How it showed.** With 20 or 100 ms, CUBIC got as little as a tenth of a shaper's goodput over 10 s.

**Cause.** The first windows come at the speed of the sender's link, and overflowed a default slice before their mean rate was
worth a report. That ends the slow start, after which CUBIC grows by a few percent a second.

**Fix.** TCP that draws its lane down [asks for the cap's room](../slow-start.md) at once.

**What is left.** Several servers each get a part of that room, while their windows come in turns. Seed 66 gets 60%, where it had 48%.
Runs of 3 and 26% through one real router fit [another bug](uncapped-bytes-become-demand.md), which is mended.

While a busy cap's default slices are recalled, a new flow on a server without a slice goes through the daemon and the pool for its first
six round trips or so. A stall of over 4 ms can then end its slow start by delay alone. In one trace with a stall of 17 ms, HyStart left at
453 segments of 8,600. Reporting thin TCP sooner would shorten that time, but costs a report for every such flow, and was not built.

**Tests.** `Downloads.ASlowStartOnOneServer*`, `FastTcp.OneWindow*` and seed 111 of `DownloadSeeds`.
`Downloads.KnownIssue*` shows the rest.
