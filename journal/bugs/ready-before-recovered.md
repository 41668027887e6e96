# A replica was ready before it had what its disk had forgotten

**How it showed.** In seed 118235 of `SharpFaults.NoAttestationLeavesAChangeOut`, one replica's disk was full, and a second was wiped and became ready. The third then lost its disk too, and the region waited for good for two entries that nobody had.
Whoever replaces disks one at a time, and waits for `/readyz` in between, could do the same.

**Cause.** A replica was current once it had applied what was stable at its first read. An entry that its last process had helped to commit could become stable afterwards, while the replica still lacked it.

**Fix.** It is current only once its log also reaches the gate's minimum log.

**Tests.** `GateTest.AnOldDiskIsNotCurrentUntilItHasAllThatItMayHaveForgotten`.

**Cost.** Readiness can come one append later.

**What is left.** Ready speaks of the log in memory, since a replica with a full or stuck disk is meant to go on serving. Seed 115097 takes such a replica, whose disk never received its vote, to have recovered, and rewinds a second one.
That is a majority on old disks, and one term then has two leaders, though the first had saved nothing. `/readyz` [now waits for the disk](ready-with-a-stuck-disk.md) too.

**Review.** By reading only. The fix can only make a replica current later, and any later leader's first entry reaches the minimum log, so it cannot wait for good under a leader. Nothing was found.
