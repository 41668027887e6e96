# stalling-owner: an owner that kept stalling briefly was never replaced (open in part)

**How it showed.** One allocator stopped for 60 ms in every 300, as under a CPU quota. Pooled caps got 78 to 86% for as long as that lasted.

**Cause.** Each stall was shorter than the others' patience, and earned more of it. The servers' grades leave stalls out on purpose.

**Fix.** Each replica notes when it has not run for over 15 ms, though a timer was due after 5 (`lease/election/stall_meter.h`). It adds up the stalls that follow another within 950 ms, with a memory of 1 s, and lowers its placement once they pass 5% of the time.
The usual challenge then replaces it, by a replica that stalls less. One stall counts for 55 ms at most, so it takes three. Rarer ones counted for nothing at first, or 120 ms once a second would unseat each owner in turn, which `Succession.OwnersThatOftenStallAreGivenMoreTime` forbids.

**Tests.** `Succession.AnOwnerThatKeepsStallingBrieflyIsReplacedForGood`, `Succession.StallsThatEveryReplicaSharesUnseatNobody` and `StallingOwner.*`.

**Cost.** One takeover. An idle allocator wakes every 5 ms. If the work itself makes each owner stall that much, owners change as they do for any other such cause, up to 32 s apart.
Where every node stalls at random about once a second, for up to 30, 60 and 100 ms, 120 simulated seconds had 0, 2 and 12 takeovers, against none with the first version. A thin cap's mean moved by about 0.1 points, and its emptiest second went from 96, 86 and 82% to 96, 90 and 78%.

**Review.** The first version measured the lateness of a 20 ms timer, with a memory of 2 s, and counted 40 ms of a stall at most. It had three faults, and all are mended:

- A timer that was late behind slice messages counted too, so an overloaded owner was replaced for nothing: see [asks-swamp-the-owner](asks-swamp-the-owner.md).
- Stalls of about 20 ms could fall into step with the timer, which was then never 10 ms late. A thin cap stayed at 86 to 90%.
- An owner that stalled for 64 ms in every 389 was replaced only 2 s after its first stall. Of the first 200 seeds of that shape, 14 had a second of 79 to 88% later than that. None has now.

**Once a second.** An independent tester paused one owner for 120 ms, which made the others patient, and its successor for 130 to 140 ms once a second. The meter left such rare stalls out, and patience waited them out, so a thin cap stayed at 86 to 89%.
Two stalls of over 80 ms within 2 s now lower a replica's placement too. Either would unseat the owner of a calm region. A replica that took office by a challenge leaves them out for five minutes: if it stalls as well, the stalls come with the office, and takeovers do not end them.
The tests are `Succession.AnOwnerThatAloneStallsOnceASecondIsReplacedForGood` and `StallingOwner.IsReplacedThoughItStallsOnlyOnceASecond`. It costs one more takeover in five minutes where every owner stalls so.

**Older stalls.** The simulator found harm in that rule, in `ceilings` 59. Every replica had paused, and one that had done so twice became the owner for want of another. It never stalled again, but its placement stayed low.
Six of 20 servers then turned slow, a far better placed replica took over, and the pools stood still for 0.8 s while it waited for them. Now an owner's stalls do not count while a server is hard to reach, unless one has come since it took office.
Of 48 redraws of that schedule 4 missed the floor before, down to 79%, and none does now. The test is `StallingOwner.IsNotReplacedForOlderStalls*`. It costs one more stall before such an owner is replaced.
One redraw later had that takeover all the same, so stalls from before an owner took office now never count.

**Still open.** If each owner in turn stalls for 140 ms once a second, a thin cap stays at 85% (`FloorKnownIssue.AnOwnerThatStallsOnceASecond`). A takeover for each stall would leave it about 90%, as in [owner-after-owner](owner-after-owner.md), and `Succession.OwnersThatOftenStallAreGivenMoreTime` forbids that.
