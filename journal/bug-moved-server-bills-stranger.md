# A server that moved to another region billed its old customers' bytes there

**Fixed, but for three cases in which the directory must still be emptied.**

**How it showed.** An independent tester drained a server from one region and added it, with its directory, to another. A group there that had passed nothing was billed 1,600,000 bytes. Both regions were created by 0.2.0, and so count their serials from 1.

**Cause.** A server keeps two days of statements, and a book takes all that a newcomer brings, as a region that is created anew must.

**Fix.** A server notes where its replicas are, and how far a majority has booked (`telemetry/origin`). If its next process knows none of the replicas' addresses, and the region cannot be its own created anew, it states nothing until the books have asked.
One that has booked as far shows that the region is its own. A majority that has not shows that it is another, and the server drops what earlier processes recorded.
A region cannot be its own created anew if it has the id of 0.2.0's regions, or if the server was drained. A disk of 0.2.0 has no note, so there any booked second counts.

**Tests.** `MovedServerTest.*`, `StayingServerTest.*` and `AbsenceTest.ADrainedServerKeepsItsHistory*` in `telemetry_test`. On real processes, a server that was only stopped, and one that came straight from 0.2.0, each brought 1,600,000 bytes before and none after.

**Cost.** One small write, not synced, for each statement that a majority books. It was not timed. A server states nothing after a start until it has its table, or a replica that is up to date asks.
A region of 0.2.0 does not get a server's two days if all its books are lost while that server is off, and meanwhile the server is upgraded or every allocator gets a new address.
A move that took under a second left a false gap of 1 s.

**What failed.** The first fix dropped a drained server's records in any region. An independent tester showed that one which was added again lost its seconds for `explain`, and its bytes after the loss of every allocator's disk.
The second went by addresses alone, and only after a drain by this release.

**Open.**

| case | why the server cannot tell |
| --- | --- |
| It was not drained, and this release created the new region. That bills a stranger only if a restore gave groups there the same serials, or the regions were created in the same second | It sees a new id, new addresses and books that have never heard of it, just as when its own region is created anew and restored. `MovedServerTest.KnownIssue*` is the expected failure |
| An allocator has the address of one that it knew | So it is when its own region has lost every book |
| 0.2.0 ran it last, and the new region has had a server of its name | So it is after an upgrade |

**Ruled out.** Regions from 0.2.0 share one id, and a region that is created anew has another id and must take the statements.
A book could refuse what a newcomer states for the time before it saw it in the roster. But replicas that all saw it late would then drop true bytes, and one that was away would take the false ones and spread them.
The second of a region's creation could settle the first case, but it comes from one wall clock. If that was behind, a region that is created anew would lose the only copy of two days.
