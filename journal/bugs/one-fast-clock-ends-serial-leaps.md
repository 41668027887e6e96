# One allocator's wrong clock stopped the leaps of serials

**Found by** the tester of the operator's tools (a model).

**How it showed.** One allocator started once on a wall clock that was 30 days ahead, and created a group. For those 30 days, [a new group could be billed for a lost one](images-reuse-a-serial.md) again, and [lost days had no gap](lost-days-are-no-gap.md).

**Cause.** A serial's least value came from the wall clock of the allocator that took the call, as read at its start.

**Fix.** Once the region's clock is set, the allocator goes by that, also for a recovery's leap. One wrong wall clock does not move it.

**Test.** `Numbers.OneWrongWallClock*`, and the tester's two scenes on real processes.

**Cost.** None. [A later fix](first-write-takes-a-wrong-clock.md) covers the first moments of an allocator's run.
