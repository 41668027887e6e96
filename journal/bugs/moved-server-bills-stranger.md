# A server that moved to another region billed its old customers' bytes there

**Fixed, with [one limit](../foreign-usage.md#limits).** [Records now carry their region's id](../foreign-usage.md), and the operator decides on those of another. What follows is the fix of 0.3.0, which guessed from addresses and has been removed with its tests.

**How it showed.** An independent tester drained a server from one region and added it, with its directory, to another. A group there that had passed nothing was billed 1,600,000 bytes. Both regions were created by 0.2.0, and so count their serials from 1.

**Cause.** A server keeps two days of statements, and a book takes all that a newcomer brings, as a region that is created anew must.

**Fix.** A server notes the address of every replica that its region has had, and how far a majority has booked (`telemetry/billing/recovery/origin`). If its next process knows none of the replicas' addresses, and the region cannot be its own created anew, it states nothing until the books have asked.
One that has booked as far shows that the region is its own. A majority that has not shows that it is another, and the server drops its record up to this start.
A region cannot be its own created anew if it has the id of 0.2.0's regions, or if the server was drained.

**Tests.** `MovedServerTest.*`, `StayingServerTest.*`, `RegionCreatedAnewTest.*` and `AbsenceTest.ADrainedServerKeepsItsHistory*` in `telemetry_test`. On real processes, a server that was only stopped brought 1,600,000 bytes before and none after.

**Cost.** One small write, not synced, for each statement that a majority books. It was not timed. A server states nothing after a start until it has its table, or a replica that is up to date asks.
A region of 0.2.0 does not get a server's two days if its books have lost them and every allocator and half the other servers have addresses that the server never knew. Nor does any region get those of a drained server that knows none of its allocators.
If a server that moved starts after its addition, the time between is a gap.

**What failed.** The first fix dropped a drained server's records in any region. An independent tester showed that one which was added again lost its seconds for `explain`, and its bytes after the loss of every allocator's disk.
The second went by addresses alone, and only after a drain by this release.
The third also judged a disk of 0.2.0, which has no note, by whether any book knew its name. An independent tester showed that a server then deleted the only copy of its usage when a recovery came with the upgrade, so such a disk is now kept.
It also knew only the latest replicas, and kept the idle time since the server's stop, which put a day of gaps into a younger region's bills.
The fourth went by the replicas' addresses alone. Another tester took a region of 0.2.0 back to images of allocators that had been replaced, and its servers deleted the only copy of 600,000 bytes.
A server that was not drained now also knows its region by most of its peers' addresses (`OriginTest.ReplicasThatItNeverKnew*`). The tests of the other rules now give the servers new addresses too, so that they still reach those rules.
That has a price, as a third tester showed: servers that move together into a smaller region, undrained, vouch for each other. Their old peers are then false gaps in its bills, and between regions of 0.2.0 their bytes are billed, as before this fix.

**What it left open.**

| case | why the server cannot tell |
| --- | --- |
| It was not drained, and this release created the new region. That bills a stranger only if a restore gave groups there the same serials, or the regions were created in the same second | It sees a new id, new addresses and books that have never heard of it, just as when its own region is created anew and restored. `MovedServerTest.KnownIssue*` is the expected failure |
| An allocator has the address of one that it knew, or it was not drained and most of the other servers have its peers' | So it is when its own region has lost every book |
| 0.2.0 ran it last | It sees books that have never heard of it, just as when its own are lost across the upgrade |

**Ruled out.** Regions from 0.2.0 share one id, and a region that is created anew has another id and must take the statements.
A book could refuse what a newcomer states for the time before it saw it in the roster. But replicas that all saw it late would then drop true bytes, and one that was away would take the false ones and spread them.
The second of a region's creation could settle the first case, but it comes from one wall clock. If that was behind, a region that is created anew would lose the only copy of two days.

## A log without an id was taken for its namesake's

A book vouched for such a log if it stood at the end of one of its statements. But every server ends one as an interval ends, so any namesake could pass. A review (a model) showed 103,000 bytes billed to a stranger.

The server now also fetches that interval from the book, with a question that books already ask each other. Its own bytes must be within the sums, a planned stop must show in both or neither, and the book must know of no roster in seconds for which the log states none. The last rules out every namesake that ran under 0.4.0 or later.
`UnknownOriginTest.ALogWithoutAnId*` and `.NorWithoutAWitnessRecord*` show it. It costs one interval's sums for each such server and allocator, once. An allocator of 0.4.0 does not answer a server, so the records wait for one of this release.
Keeping all such logs aside would have made every upgrade from 0.3.0 need an adoption.

**A namesake could still pass,** if 0.3.0 or earlier ran it too, it ended in the same second, and its region's sums were as high. Now a book vouches for such a log only if it already has all the log's bytes, so it takes none of them. Any other is kept aside with a gap (`UnknownOriginTest.BytesOfALogWithoutAnId*`, `StayingServerTest.Unbooked*`).
A server that was stopped while its allocators ran needs no adoption, as its stop waits for a majority to book it. After that same coincidence, a book of the other region that lags, and cannot copy from its peers first, can still take the stranger's statements (`UnknownOriginTest.KnownIssue*`). Withholding them from every book would close that, but would leave an upgraded region without its second copy of those two days.
