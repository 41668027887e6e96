# A period that ended before the new region began showed no gap

**Found by** the tester of bills (a model).

**How it showed.** A region was created anew ten minutes after its loss. Until `adopt`, a bill for the old time was empty, with `intervals_with_gaps` 0.

**Cause.** As in [kept-aside-usage-is-no-gap](kept-aside-usage-is-no-gap.md).

**Fix.** The same. The time between the loss and the new region is a gap by the rule of [lost-days-are-no-gap](lost-days-are-no-gap.md).

**Tests.** `EarlierRegionTest.*`.

**Cost.** None.
