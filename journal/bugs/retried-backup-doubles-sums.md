# A backup that met a damaged row had an interval's bytes twice

**Found by** a tester (a model), before any release had usage in backups. A restore billed 200 kB of 100, with no gap.

**Cause.** A step that fails on the disk is tried again, as the replica mends the row from its peers. The reader had already added that interval's sums, and added them again.
By reading, a restore had the twin fault: it counted a step as done before that could fail, and skipped it.

**Fix.** After such a failure, both start their part over. No part counts twice in a book.

**Test.** `BackupTest.HasEachSumOnceThoughItsReplicaMends*`.
