# two-full-caps: traffic between two full groups left one at 70 to 89%

**How it showed.** One flow ran between two groups, and each was also over its cap with other traffic.

**Causes.** The flow has a slice of each cap, and needs room in both. Each cap weighed it by the other's advice, but where it shares a slice with other traffic it passes less than that, and its other slice idled.
With jumbo packets it used the pools instead, and held its place at one while it waited in the other's long queue.

**Fix.** `JointWeight` counts such packets for less while a slice that is planned to be overloaded lies idle. The pools are mended as in [trains-starve-smooth-traffic](bug-trains-starve-smooth-traffic.md).

**Tests.** `FloorOfTwoFullCaps`. Of 150 random simulated cases 10 missed the floor, and now none does.

**Cost.** The shared flow may get less of each cap than its fair part. The weight does not see what workers send in lanes, and is not judged while a slice is lent to them.

**Tried.** Reporting such a flow to within 4% left 5 misses by itself, and added nothing to the weight. Judging every slice of a full cap made storm 49 miss (87%): the lower weight made the cap look roomy, which gave thin flows generous slices, which idled and lowered the weight again.
