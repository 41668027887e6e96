# Servers with full disks could not witness

**How it showed.** An independent tester filled the disks of all five servers. `status` stayed healthy. When one replica died, every write got 503, and `status` said that the servers were out of reach.
When another restarted, a cap of 10 Mbps fell to 2.

**Cause.** A witness says only what it has synced, and each write of its record made a new file, which a full disk refuses.

**Fix.** A record has a spare file, which is overwritten in place and then swapped with it (`RENAME_EXCHANGE`). So only the first two writes need space, which a witness makes as it joins. After a failure, and at the first write of a process, the directory is synced first: until then the spare may still be the record on disk.
`status` [names servers whose disks fail](alerts-miss-failing-region.md), and gives that as a possible cause when changes wait.

**Test.** `RecordFilesTest.OnlyTheFirstTwoWrites*`. In the tester's steps, on tmpfs, writes and the floor now go on.

**Left.** A disk that is stuck or read-only, or full under a file system that copies on write, still takes no record. Such a server counts as gone, for the reasons in [quorum-limits](quorum-limits.md).
