# stalling-owner: an owner that kept stalling briefly was never replaced

**How it showed.** One allocator stopped for 60 ms in every 300, as under a CPU quota. Pooled caps got 78 to 86% for as long as that lasted.

**Cause.** Each stall was shorter than the others' patience, and earned more of it. The servers' grades leave stalls out on purpose.

**Fix.** Each replica adds up how late its own 20 ms timer fires, with a memory of 2 s (`lease/stall_meter.h`), and lowers its placement once that passes 5% of the time. The usual challenge then replaces it, by a replica that stalls less.
Lateness under 10 ms is a busy loop's, and does not count. One stall counts for 40 ms at most. By arithmetic, full weight would let 120 ms once a second unseat each owner in turn, which `Succession.OwnersThatOftenStallAreGivenMoreTime` forbids.

**Tests.** `Succession.AnOwnerThatKeepsStallingBrieflyIsReplacedForGood`; `Succession.StallsThatEveryReplicaSharesUnseatNobody`.

**Cost.** One takeover, within 2 s for 60 ms in 300 and within 4 s for milder stalls. If the work itself makes each owner stall that much, owners change as they do for any other such cause, up to 32 s apart.

**Review.** Its first test fails without the fix, and the first reproduction passes.

**Review.** A timer that was late behind slice messages counted too, so an overloaded owner was replaced for nothing: see [asks-swamp-the-owner](bug-asks-swamp-the-owner.md). That is mended.
Still open: stalls of about 20 ms can fall into step with the timer, which is then never 10 ms late, and a thin cap stays at 86 to 90% (`FloorKnownIssue.AnOwnerWhoseStallsAreTooBriefToShow`). Nothing was tried.
Of 100 random patterns, a third of them on the owner, 7 had a second of 82 to 89% that ended over 2 s after the first stall. The auditor allows that while the run of such seconds is under 2 s.
