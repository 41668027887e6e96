# removed-disk-acknowledges

**How it showed.** With the allocators' directories removed, writes got 200, and after a restart the region was gone. A replica whose `log.sqlite` was missing or empty started without a word.

**Cause.** An unlinked file takes writes and syncs. And SQLite creates a missing file.

**Fix.** After each commit, `store/file_disk` checks that the log and its WAL are still the files at their paths, and that the snapshot is there. Otherwise the write fails as on a full disk, and names the file.
A replica refuses to start without a log if its snapshot or its `telemetry.db` shows that it has run there.

**Tests.** `RemovedFiles.*`.

**Cost.** Three `stat` calls for each write of the log, beside its sync. A removal shows at the next write, not before. A damaged WAL still reads as an old disk, which the restart gate handles.

**Rejected.** The lock file as the sign of an earlier run: it is made before the log, so a crash between the two would stop the first start for good.

**Review.** The first reproduction passes, and the test fails without the check. A witness writes by rename, which fails in a removed directory. Nothing was found.
