# A damaged snapshot on the leader kept a follower behind

**How it showed.** An independent tester flipped one bit of a running leader's `snapshot`. A follower that needed it stayed at version 2 of 45. When the third replica died, writes got 503 and a flow had cap ÷ N.

**Cause.** The leader named the file, and tried the same one at each pull. Only enough new writes would have replaced it.

**Fix.** A replica that cannot read its snapshot for a peer, or finds it gone, writes its present state in its place, at most once in 2 s.

**Test.** `CatchUpTest.ASnapshotThatIsDamagedOrGone*`. The tester's steps now pass.

**Cost.** One snapshot.

**Damage that no peer meets** ended that replica's next start, as nothing else read the file. An allocator now reads its snapshot back from the disk, past the kernel's cache, every 10 s and 10 s more for each 10 MiB.
That is at most 1 MiB a second. Damage since the last check still ends a start. `CatchUpTest.DamageThatNoPeerMeets*` shows it.
