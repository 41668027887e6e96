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

## A server that misses just one owner

That fix left it unready too, although another allocator could have passed its messages on. It picked its way by heartbeats alone. If each server missed one owner, the whole fleet withdrew.

**Fix.** `session/owner_ways`. A server whose knock or frame has had no answer for 400 ms tries the next allocator that reaches the owner. It knocks along the usual way meanwhile, and goes back once that brings an invitation.
A way that fails again is left alone for longer each time, as it may pass only short messages. It needs no new message, and so holds at level 1.

**Tests.** `SliceThreadFaults.AServerWhoseSliceMessagesMissOneOwner*`, which was an expected failure, and `SliceThreadFaults.ServersThatEachMiss*`.

**Cost.** One knock for each heartbeat during a detour. A server that has nothing to tell the owner does not notice that its acknowledgements are lost, so it can still lose one lease first.
