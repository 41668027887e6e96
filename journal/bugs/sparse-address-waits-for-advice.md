# An address with a few packets a second got none through for two seconds beside a flood

**Found by** the simulator, in seed 5000079 of `shapes`. The fixer of plans (a model) traced it.

**How it showed.** A flood filled a cap on two servers. A second address began to get three packets a second on a third, and a whole second that began a second later held none.

**Cause.** The third server's first ask brought advice for a cap with one address. Its list then showed the owner a second one. But a server without a slice heard of new advice only at its next ask,
and under a flood's advice it asks about once a second.

**Fix.** When a cap turns out to be shared, the owner tells every server that has had its advice.

**Test.** `SparseAddress.GetsThroughWithinASecondBesideAFloodElsewhere`. That seed passes too.

**Cost.** One more entry to each such server, at most once in 4 s for a cap that stays full.
