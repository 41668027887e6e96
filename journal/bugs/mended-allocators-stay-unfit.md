# Mended allocators took no shards for a while

**Found by** the tester of the latest fixes (a model). It came with [an earlier fix](stuck-relay-closes-shards.md), so no release has it.

**How it showed.** Messages about shares to all allocators were lost for 5 s. Soon afterwards those to one were lost, and its groups forwarded nothing for 8 s. By reading, it could be 4 minutes after repeats.

**Cause.** An allocator that most servers had not answered stayed as unfit for a while as one that was deaf now.

**Fix.** `lease/election/deafness.h`. Such an allocator is unfit only until each of the others has had a try. Then it is a last resort: it outdoes an owner that is deaf, and no other. A shard that is answered ends that.

**Test.** `SliceThreadFaults.AllocatorsThatWereAllDeaf*`. In the tester's steps the caps now have one second of 5% and one of 88%, while the owner is found out.

**Cost.** While all are deaf, the shards go round among them. So each remembers for `status` since when it could not open any.

**Not built.** To be a last resort at once: two deaf allocators could then pass a shard between them, beside a mended one that ranks no higher.
