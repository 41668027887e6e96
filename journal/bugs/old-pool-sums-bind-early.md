# A pool's old sums bound a group early

**Found by** the independent tester, on real processes.

Each group of a pool saves the others' sums with its count. A change of its own plan was judged against those at once. So a group that
rejoined a pool, or whose quota an import lowered while it raised another's, was blocked for 35 to 85 ms, with a false `quota_reached`.
One that joined a pool while over its quota was lifted and bound again. And a top-up stayed in a pool whose last quota was removed,
and then blocked it for the month.

**Fix.** Any change of a pooled group but a purchase holds its use as it was, until the next count. A top-up counts only beside the
group's own quota.

**Test.** `Quotas.OnlyANewCountBindsAGroupOfAPool`.
