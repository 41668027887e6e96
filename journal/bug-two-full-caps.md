# two-full-caps: traffic between two full groups left one at 70 to 89%

**How it showed.** One flow ran between two groups, and each was also over its cap with other traffic.

**Causes.** The flow has a slice of each cap, and needs room in both. Each cap weighed it by the other's advice, but where it shares a slice with other traffic it passes less than that, and its other slice idled.
With jumbo packets it used the pools instead, and held its place at one while it waited in the other's long queue.

**Fix.** `JointWeight` counts such packets for less while a slice that is planned to be overloaded lies idle. The pools are mended as in [trains-starve-smooth-traffic](bug-trains-starve-smooth-traffic.md).

**Tests.** `FloorOfTwoFullCaps`. Of 150 random simulated cases 10 missed the floor, and now none does.

**Cost.** The shared flow may get less of each cap than its fair part. The weight does not see what workers send in lanes, and is not judged while a slice is lent to them.

**Tried.** Reporting such a flow to within 4% left 5 misses by itself, and added nothing to the weight. Judging every slice of a full cap made storm 49 miss (87%): the lower weight made the cap look roomy, which gave thin flows generous slices, which idled and lowered the weight again.

**Review.** The test fails without the weight, and the first reproduction passes. But 5 of 200 new random cases missed the floor, down to 77%, for two more causes:

- Shared jumbo packets were planned a large pool, and the other cap's pool refused most of them. A dense flow could not fill the gaps. The owner now weighs such asks as a server weighs them at a slice, on paths under 20 ms (`FloorOfTwoFullCaps.HoldsThoughTheirSharedJumboPacketsLeaveOnePoolIdle`).
- Each cap planned from reports that could be a third off, so one flow's two slices differed. Such a flow is now reported to within its noise.

About 1 case in 100 still gets 85 to 90%, mostly in its second second: a dense shared flow's slice shrinks only once the weight has brought its demand under it (`FloorKnownIssue.TwoFullCapsThatShareADenseFlow`).
Dropping the weight to that point at once gave 4 misses in 300, against 2. Judging only slices that are all gave 11 in 200, and judging only thinned addresses 12.
