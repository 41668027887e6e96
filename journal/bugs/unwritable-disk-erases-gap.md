# A run on an unwritable disk was billed as idle

**How it showed.** An independent tester stopped a server in order, and started it on a disk that was read-only or out of inodes. It forwarded under a gap. Once the disk was mended the gap closed, with none of those bytes.

**Cause.** Without its file the server recorded and stated nothing. The file still ended with the orderly stop, and so did the books.

**Fix.** Such a server records in memory, as on an empty disk, so the replicas book its bytes. The mended file then counts as an old disk, whose idle time they do not believe. It tries the file every 10 s.

**Test.** `BadDisk.AServerThatCannotOpenItsFile*` in `monitor_test`.

**Cost.** Up to 64 MB of memory. What no replica has booked when the file opens is a gap, and `explain` loses that run's history then.
