# serial-given-twice

**How it showed.** After either recovery, a new group that never had a packet was billed 5,000,000 bytes of a group that the recovery had lost.

**Cause.** Servers keep two days of statements by serial. The recovered region counted on from its old disk, or from the backup's highest serial, and so gave the lost ones out again.

**Fix.** Serials leap when a region is created and under `--trust-disk`, to a stretch of 65,536 that the wall clock's second chooses (`consensus/old_disks/history.h`; see [other-history-believed](other-history-believed.md)).
In case that clock is behind, a restore that brings higher serials skips a whole stretch past them. Logs of earlier releases have no time in those two commands, and replay as they did.

A backup's serials can now be lower than any of the region's own, so being lower no longer shows that one was given here. A group that exists keeps its serial unless the region knows the backup's.

**Tests.** `OtherHistory.ANewRegionGivesNoSerialOfTheLostOne`, `OtherHistory.ASecondRecoveryFromTheSameDisksComesAfterTheFirst` and `Identity.*`.

**Cost.** Serials of new regions have 15 digits, which adds 4 to 6 bytes for each group to the feed and to snapshots. Regions that exist count on as before.

**Rejected.** Reserving up to the backup's `last_serial` misses the groups that were created after the backup, which are the ones at stake.

**Review.** Both first reproductions pass, and the test fails without the leap. `Identity.ANewRegionTakes*` now expects the first serial of a later stretch in place of 6, and is as exact as before. Nothing was found.
