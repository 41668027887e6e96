# A server that moved to another region billed its old customers' bytes there

**Fixed for a drained server. Otherwise the directory must be emptied.**

**How it showed.** An independent tester drained a server from one region and added it, with its directory, to another. A group there that had passed nothing was billed 1,600,000 bytes. Both regions were created by 0.2.0, and so count their serials from 1.

**Cause.** A server keeps two days of statements, and a book takes all that a newcomer brings, as a region that is created anew must.

**Fix.** A drained server notes how far a majority has booked, and where those replicas are. Its next process states nothing until it has a region, and drops that part of the file if none of that region's replicas is at one of those addresses.

**Test.** `LostRunTest.ADrainedServerBringsNoBytesToAnotherRegion` and `AbsenceTest.ADrainedServerKeepsItsHistory*` in `telemetry_test`.

**Review.** At first the next process dropped that part in any region. An independent tester showed that a server which was drained, restarted and added again lost its seconds for `explain`, and its bytes after the loss of every allocator's disk, at times with no gap.
That can now happen only if every allocator was replaced, or given a new address, while it was out.

**Open.** A server that was removed with `--powered-off` keeps its statements, as its own region may still need them. So does one that 0.2.0 drained, or whose disk was full then. `LostRunTest.KnownIssueAServerThatWasNotDrained*` is the expected failure.
Regions that this release creates differ in their serials unless they were created in the same second, so there the bytes show only as `#SERIAL`.

**Ruled out.** Regions from 0.2.0 share one id, and a region that is created anew has another id and must take the statements.
A book could refuse what a newcomer states for the time before it saw it in the roster. But replicas that all saw it late would then drop true bytes with no gap, after an ordinary stall.
