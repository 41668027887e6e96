# explain-misses-a-group: 404 for a group that exists

**How it showed.** 120 callers asked `explain` about two groups and an address among 30,000 groups, on two full cores, while one allocator and one server were restarted. Of about 7,600 calls, five got 404. Their bodies and times were not kept.
A second such run had none, nor had six restarts under three callers, on this code or on 0.5.0.

**Cause.** `explain` needs no majority, so it waited only until its allocator knew the region's time. That allocator may not have caught up, and then has no such group. The test sets that scene. That the five answers came this way is likely, and not shown.

**Fix.** Until it has caught up since its start, an allocator answers 503 in place of 404.

**Test.** `Explain.AReplicaThatHasNotCaughtUp*`.

**Cost.** An allocator that starts without a majority cannot say that a name is mistyped. One that was cut off after it had caught up still answers by the groups that it has.
