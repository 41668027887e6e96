# A power cut erased usage, and left no gap

**How it showed.** With real power cuts of every node in a young region, `usage` said 18.0 MB of the 144.9 MB that had arrived, with no gap, on all replicas. A closed interval was gone altogether.

**Cause.** SQLite syncs `telemetry.db` only at its checkpoints, which come by size. Statements, sums and the mark of a running server could all be lost together, and the servers then passed for new ones.

**Fix.** A server flushes when it starts, when it stops and at each interval's end. A replica flushes every 2 s if anything has changed, and before it answers a usage call.

**Tests.** `PowerCutTest.*` in `telemetry_test`, which restarts nodes without their write-ahead logs.

With real power cuts afterwards, the closed interval stayed and the loss was a gap. But a gap of 2.5 s read as 2 s: a server that was back within the second of its crash counted that second as whole. The first second after a crash is now always a gap, in `explain` too (`CountsTheSecondInWhichTheServerIsBack`).

**Cost.** Those syncs, on the monitor's thread. A usage call waits for a slow disk.

**Review.** Leases and packets have other threads, which share no lock with the monitor's while it syncs. One fault was new: a server synced its stop before it sent its last statement, and neither its removal nor its exit waits for that.
It now sends first (`AServerSendsItsLastStatementBeforeItWaitsForItsDisk`).

**Ruled out.** Syncing every commit: each server would sync every second, on the disk that also holds its witness record.
