# missed-event-stops-leases: an allocator that had missed only an event could not complete a majority

**Found by** the tester who checked clients' records (a model).

**How it showed.** An allocator was down for 4 s, in which the region logged just that. The leader then died and the third lost its disk. With two allocators up, a cap got 16%, and reads failed.

**Cause.** Witnesses knew only how far the log had come, so a missed report looked like a missed change.

**Fix.** From level 2 they also note the last entry that is no report. A replica that has it renews leases. It also answers reads of the configuration, once its fence has shut out every earlier leader and a fresh poll of the witnesses shows no other change.
No leader is elected, as that would lose the events. So writes, backups and reads of events wait for the allocator that has them.

**Tests.** `MissedEntries.*`.

**Cost.** One more log position in each claim, testimony and `witness.record`. Such a read waits for the next poll, which comes every 150 ms. Level 1 keeps the bug.
