# changes-lock-shared-memory: a burst of changes cost hundreds of leases

**Found by** timing 0.5.0 against 0.4.0 on a full machine (a model). It was a regression.

**How it showed.** 512 servers shared 32 cores. 100 changes in half a second cost 369 leases, where 0.4.0 lost one.

**Cause.** At each change, and again after each write to its disk, a server's control thread removed the copy of its
record from `/dev/shm` and made it anew. Both lock that folder. So all servers queued for one lock, and its holder might
be waiting for a core. `perf` showed them spinning in `rwsem_down_write_slowpath`.

**Fix.** The file stays open, and is written over. Its seal already shows a write that was cut short.

**Test.** `SharedFile.IsRewrittenWithoutAChangeToItsFolder`.

## An import's parts

Each staged part of an import is a version, so each server also wrote each part to its disk and to `/dev/shm`. A start
with 700 servers and 15,000 groups took 8 s in place of 4.

Such a part changes nothing in force, so a table that lacks it undoes nothing. The record now stays at the last version
that changed something, and the server reports the later ones as recorded.

**Test.** `StagedImport.IsWrittenToTheServersDisksOnlyOnceItIsInForce`. [The figures](../no-cliff.md) are for both fixes.
