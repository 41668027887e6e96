# stuck-relay-closes-shards: a stuck thread kept shards closed at their new owner

**Found by** the tester of shards (a model).

**How it showed.** s3 was cut from a2 alone, and a0's receiving thread was stopped. The four shards that a2 took never opened, and their caps forwarded nothing on the healthy servers.

**Cause.** The node's thread offered to relay slice messages, which is the receiving thread's work. s3 sent its greetings through a0, and kept its lease, so a2 got neither a greeting nor a silence.
By reading, a receiving thread that stuck while its allocator owned nothing showed no lag at all, as it got no mail.

**Fix.** While its threads lag, a replica offers no way to another owner that is fit, in its answers or its notices. The receiving thread has a timer, which shows its lag and replaces the empty parcels.
From level 2, `status` names a thread that has been stuck for 2 s, and an owner whose shards have been closed for that long.

**Tests.** `SliceThreadFaults.AStuckRelay*` and `SliceThreadFaults.EveryAllocatorNames*`. The tester's script passes. The first test passed without the fix at first: a cut lowers that allocator's placement, so the other took every shard.

**Cost.** A server that reaches only stuck replicas, beside an owner that is fit, loses its lease after 600 ms. That lets the owner open.

**Not built.** A server could give up its lease whenever its greeting goes unanswered. An overloaded owner would then cost every lease.

## A path that passes heartbeats and no slice messages

An owner needs each server's greeting or the end of its lease. Such a server gave neither, so shards stayed closed after a change of owner. One that had greeted kept its slices: when a full cap's traffic moved to another server, that forwarded 0% for the 6 s that it was watched, and `status` was healthy.

**Fix.** From level 2, an owner that has waited 800 ms for a greeting or an answer, beyond its own backlog, asks the other servers for one. If at least as many answer as are overdue, it names an overdue one in its `Presence`,
and the replicas count none of that server's heartbeats until its lease is proved over. Not counting is always safe. If most are overdue, the owner takes itself for stuck, and its shards move.

**Wrong guess.** At first the owner named every overdue server. One whose own path was at fault would have ended every lease, and left no server ready.

**Cost.** The server loses one lease, and is then not ready until its path is mended.

**Tests.** `test_shards_open_without_*` in `tests/network`, which failed before, `SliceThreadFaults.AServerWhoseSliceMessagesAreLost*`, `SliceThreadFaults.NorDoesItKeepItsSlice*` and `SliceThreadFaults.AnOwnerThatGetsNoSliceMessages*`.

**Review.** The tester of this fix (a model) made two allocators deaf. Each was fit again as soon as it had no shards, so half of the caps stayed at 0%. Such an owner now stays unfit for 15 s, and twice as long each time, up to four minutes.
Each new try costs its shards a second. `status` names one that keeps its shards for want of a better. `SliceThreadFaults.NorDoTwoSuchOwners*` tests it.

**What is left.** A server whose slice messages miss just one owner is not ready either, although another allocator could pass them on. It picks its way by heartbeats alone: `SliceThreadFaults.KnownIssue*`.
Before this fix it stayed ready, and could get no token or slice of that owner's.
