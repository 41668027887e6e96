# restart-under-policy-undoes-block: a restart under a policy undid changes that the server had applied

**Found by** a tester who followed other testers' leads (a model).

**How it showed.** Under `even-shares`, two servers restarted beside an allocator that had missed four changes. A blocked group passed, two caps carried 300%, and a drained server forwarded.

**Cause.** Any node gives its table, however old, and a policy needs no proof. Only changes of the policy itself were noted on the disk.

**Fix.** `lease/outage/version_record` notes every version that the server applies. By an older table it follows no policy and takes no even share, until the allocators call that table current. Meanwhile `table_scout` calls each server of the roster in turn for a newer one.
The file is still `policy.record`, and says "`stop` before this version", which 0.4.0 reads with that meaning. So it needs no new level.
A replica also applies an entry that one witness knows to be stable. Otherwise a zone that lost power would stop, with the last change in its allocator's log but unapplied. That [was not enough](power-cut-under-writes-ends-the-policy.md).

**Tests.** `StandingPolicy.UndoesNoChangeThatAServerHadAppliedBeforeItsRestart`, `StandingPolicy.IsFollowedByANewerTableThatOnlyOnePeerHas`, `OutageRestarts.AServerTakesNoEvenShareByATableOlderThanItsLast`.

**Cost.** Each server syncs one small file for each change, 20 a second at most. A server that reaches only older tables forwards nothing, even under a policy, unless it is overridden. One that looks for a table, or goes by a policy, sends 50 more datagrams a second.

| weighed, and not built | why not |
| --- | --- |
| Refuse the older table | Its roster names the peers that may have a newer one, and the override needs a table |
| Store the region's id too | A lease resets the record, which covers a new region, and the file keeps its format |
| Report a version only once it is synced | A stuck disk would hold up every change. A crash within that one write leaves [an old disk](withdrawn-policy-comes-back.md) |
