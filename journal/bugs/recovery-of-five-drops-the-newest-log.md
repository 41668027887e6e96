# recovery-of-five-drops-the-newest-log: a recovery gave up a change that a running allocator held

**Found by** the tester of the fixes to leases (a model).

**How it showed.** Of five allocators, one was lost and three went back to images. The four were started with `--trust-disk`, a second apart, the newest last. Its acknowledged block was gone.

**Cause.** With one allocator missing, the others joined only as [their wait](trust-disk-gives-up-a-held-change.md) ended, and from that moment asked for no log at all. The latecomer was still in its own wait, and could not campaign.

**Fix.** They hold out for the longest log that has answered for two more waits: the latecomer's own, and one for its election.

**Test.** `GateTest.TheOperatorsWordKeepsALatecomersLogThoughAnotherReplicaIsLost`.

**Cost.** If the allocator with the longest log answers but cannot lead, a recovery takes 15 s, where it took 5 s.
