# unsynced-files-stop-a-start: a power cut could empty the files that a node had started from

**Found by** the reviewer who ran [regions on separate machines](../shards-on-separate-machines.md#faults) (a model).

**How it showed.** Once, the allocators did not start again after a power cut. No logs were kept, so the cause below is the only one that was found, and is not proved to be that run's.

**Cause.** All that `init`, `token` and `backup` write is synced, with its folder. But the region file, the key, the tokens and the certificates are copied in by the operator, and had been a minute before. Nothing synced those.

**Fix.** A node syncs each of them when it loads it, also after a rotation. That runs on a thread of its own, so a stuck disk delays nothing.

**Test.** `WatchedFile.ThatIsInForceOutlastsAPowerCut`, which asks the file system whether the data has a place on the disk. No power was cut.

**Cost.** A short thread and two syncs for each file that is loaded.
