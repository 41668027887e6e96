# A replica that restarted behind on a full disk renewed no leases

**How it showed.** An independent tester saw it once. A review filled the leader's disk, a tmpfs, made 400 changes, and restarted that replica with the disk still full. When a second replica of three stopped,
all five servers fell to even shares and a flow got 20% of its cap, in 3 runs of 3. `status` said that more than half of the servers were out of reach, though it heard them all.

**Cause.** A restarted replica renews leases only once it has every change that was acknowledged before its start, or it could undo a cap cut. It could not get them:

- It cannot save the leader's term, and no answer to an append may leave before that. So the leader never learns where its log ends. It catches up all the same if the leader's first guess happens to fit,
  as when it was up to date at the election, and that is why a mock of a full disk seldom showed the bug.
- It [fetched entries from a peer](lagging-replica-waits.md) only while nobody led.
- It saved a fetched snapshot before applying it.

A new leader asks the witnesses only once it has committed an entry. One that could commit nothing took them all to be gone.

**Fix.** A replica that is not yet current also fetches from a peer while its answers wait for its disk. It applies a fetched snapshot first, and writes nothing to its log until that snapshot, or a later one of its own, is saved.
So it acknowledges nothing that it does not store, and its files stay as they were. A disk that sticks after the start had the same bug, and has the same fix. On one that is stuck at the start, the process waits for its first sync.

A leader now says that no majority has saved its changes. `status` no longer calls every unhealthy replica out of touch, but only the full replica's own `status` and log name the disk.

**Tests.** `CatchUpTest.AReplicaThatCannotWrite*`, `*TheLogOnDiskWaits*` and `*ANewLeaderBlames*`; `ScriptedFullDisk.*`, which got a quarter of the cap in 2 of its 16 cases without the first part of the fix.
The review's steps kept 99% of the cap in 4 runs of 4.

**Cost.** A replica that is saving a fetched snapshot votes only after that write. If the snapshot does not fit, the replica counts as full, though a small write might still succeed.

**Review.** The first fix took no second snapshot while the first was being saved, which on a stuck disk is for good: `CatchUpTest.ASnapshotThatIsNeverSaved*`.
An independent tester found its twin on a disk that had filled slowly, where each failed save kept the next snapshot out for 2 s, and was tried again at once. An install now waits for neither.
A disk that stuck on such a save was not named: `*ADiskThatIsStuckOnAFetchedSnapshot*`.

**Tried.** A replica that is current could go on fetching while its disk is full. Its log would then grow in memory without bound, and leases do not need it.
