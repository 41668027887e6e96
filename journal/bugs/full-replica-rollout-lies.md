# `rollout` spoke from a replica that had fallen behind

**How it showed.** An independent tester filled one allocator's disk, added a server, paused it, and cut a cap. `rollout VERSION --wait` said "Applied on all 2 servers" and exited with 0. Without a version it took that replica's for the newest. The replica's `/readyz` stayed 200.

**Cause.** A replica answered for any version from its own roster, once it had caught up for the first time.

**Fix.** For a version that it lacks, a replica first makes a linearizable read, which fails if it cannot catch up. The command asks for `/v1/rollout/newest`, which always reads that way. A replica that cannot write to its disk is not ready.

**Test.** `DiskFault.AReplicaWithAFullDiskIsNotReady*`.

**Cost.** `rollout` without a version needs a majority. Commands still lose 3 s if the full replica is the first that they ask.

Another tester saw the stale version with no disk fault, on a replica 20 ms away. The same read mends that.
