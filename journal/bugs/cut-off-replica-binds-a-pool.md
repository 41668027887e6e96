# A replica that was cut off bound a pool that had bought more

**Found by** the independent tester, just after a majority of the replicas had begun to decide.

A follower judged a pool by its old configuration, and its count was saved when the cut healed, 7 s after another group's top-up. The
group was blocked for a moment, with a false `quota_reached`.

**Fix.** A pool's count names the version that it was made from. The state machine drops it if the log of events shows a change of that
pool's terms since. A plain precondition on each group would let a busy writer of addresses put the quota off for good.

**Test.** `Quotas.ACountFromBeforeAnotherGroupOfThePoolBoughtMoreIsVoid`.
