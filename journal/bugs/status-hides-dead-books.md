# `status` was healthy while no allocator could keep usage

**Found by** the tester of bills (a model).

**How it showed.** Every allocator was restarted with a `telemetry.db` that it could not write. Usage calls got 503, and `status --check` exited with 0.

**Cause.** The monitor reported only books that said that they were copying. One that said nothing was skipped.

**Fix.** An allocator names itself if it has not been able to write its file for 5 s, and each peer that runs while its book has been silent for that long.

**Tests.** `BadDisk.EveryAllocatorNamesOne*`.

**Cost.** None.
