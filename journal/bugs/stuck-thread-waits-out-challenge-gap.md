# stuck-thread-waits-out-challenge-gap: a stuck owner was spared like a slow one

**Found by** the tester of shards (a model).

**How it showed.** One owner after another was stopped for 0.4 s, for 20 s, and then one for good. All 24 caps forwarded nothing for 8.4 s, beside two healthy allocators.

**Cause.** A replica's challenges lie up to 32 s apart, in case the work itself makes each owner slow. That held against an owner that served nobody too.

**Fix.** The gap spares an owner whose placement has been zero for 150 ms only through its first second in office.

**Test.** `SliceThreadFaults.AStuckOwnerIsReplaced*`. The tester's script passes.

**Cost.** If the work itself keeps every owner's threads from their mail, the shards move once a second.
