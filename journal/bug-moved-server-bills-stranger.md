# A server that moved to another region billed its old customers' bytes there

**Fixed for a drained server. Otherwise the directory must be emptied.**

**How it showed.** An independent tester drained a server from one region and added it, with its directory, to another. A group there that had passed nothing was billed 1,600,000 bytes. Both regions were created by 0.2.0, and so count their serials from 1.

**Cause.** A server keeps two days of statements, and a book takes all that a newcomer brings, as a region that is created anew must.

**Fix.** A drained server notes how far a majority has booked, and its next process drops that part of the file.

**Test.** `LostRunTest.ADrainedServerBringsNoBytesToAnotherRegion` and `AbsenceTest.ADrainedServerBringsNoBytes*` in `telemetry_test`.

**Cost.** If that server restarts and is added again, `explain` lacks its earlier seconds. If then every allocator's disk is lost within two days, its time before the drain is a gap.

**Open.** A server that was removed with `--powered-off` keeps its statements, as its own region may still need them. `LostRunTest.KnownIssueAServerThatWasNotDrained*` is the expected failure.
Regions that this release creates differ in their serials unless they were created in the same second, so there the bytes show only as `#SERIAL`.

**Ruled out.** Regions from 0.2.0 share one id, and a region that is created anew has another id and must take the statements.
A book could refuse what a newcomer states for the time before it saw it in the roster. But replicas that all saw it late would then drop true bytes with no gap, after an ordinary stall.
