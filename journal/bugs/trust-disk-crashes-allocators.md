# Some time after `--trust-disk`, allocators aborted at every start

**How it showed.** An independent tester recovered a region with `--trust-disk`, and wrote on until two snapshots had been taken. From then on every allocator that restarted died with "buffer overflow detected". No release had this.

**Cause.** [A recovery](other-history-believed.md) leaps to terms of 19 digits. At each start libraft 0.22.1 prints the log's first and last index and term into 64 bytes, even if nothing is traced. Two such terms leave ten digits for the two indexes and the count.

**Fix.** libraft starts with the log's terms numbered from one, and its table of terms then gets the real ones. Logs that already hold such terms open. Its other fixed buffers were read against 20-digit numbers, and have room.

**Test.** `GateTest.ReplicasStartLongAfterARecovery`, which aborted before.

**Cost.** One more reliance on that release's layout, to which the build is pinned.

**Rejected.** Smaller terms. Each second of the wall clock needs a stretch with room for many fences, and any size that allows would still overflow with large indexes.
