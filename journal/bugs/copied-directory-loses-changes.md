# A power cut emptied a data directory that had just been copied

**Found by** the tester who checked a record of requests (a model). 0.4.0 has it too.

**How it showed.** Each allocator was stopped, had its directory copied into place with `cp -a`, and was started. A block was acknowledged, and the power failed 8 s later. `log.sqlite` was empty on all three.

**Cause.** A commit syncs only SQLite's write-ahead log. Nothing synced the files that a node found at its start, and the kernel takes about 30 s to.

**Fix.** Allocators and servers sync every file in their directory before they open any.

**Tests.** `FileDiskTest.ADirectoryThatWasJustCopied*`, `RecordFilesTest.FilesThatWereJustCopied*`. The tester's steps kept the block, in one run.

**Cost.** A start waits until a fresh copy has been written out. The syncs run side by side, so otherwise a server waits for one more, and an allocator for none.
