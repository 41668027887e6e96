# A damaged snapshot on the leader kept a follower behind

**How it showed.** An independent tester flipped one bit of a running leader's `snapshot`. A follower that needed it stayed at version 2 of 45. When the third replica died, writes got 503 and a flow had cap ÷ N.

**Cause.** The leader named the file, and tried the same one at each pull. Only enough new writes would have replaced it.

**Fix.** A replica that cannot read its snapshot for a peer, or finds it gone, writes its present state in its place, at most once in 2 s.

**Test.** `CatchUpTest.ASnapshotThatIsDamagedOrGone*`. The tester's steps now pass.

**Cost.** One snapshot. Nothing reads the file until a peer needs it, so damage that nobody has met still ends that replica's next start.
