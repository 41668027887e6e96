# An address lost part of its minimum when its shard moved

**Found by** the tester who checked a record against the promises (a model). **Open.**

**How it showed.** An address used all of its minimum of 8 Mbps, in a cap of 10, beside a flood of 40 through another server. An allocator was restarted in order. As shards left it, and again as they returned, the address got 10 to 40% for 300 ms, and so a second of 76 to 80%. The cap itself twice had a second of 89%. 0.4.0 gives the address 84 to 86%.

**Likely cause,** by reading only. What servers tell a new owner of their holdings has no addresses. Its first plans therefore see no traffic within minimums, and cut that server's slice as if the cap had none.

**Test.** `FairnessKnownIssue.AMinimumWhoseShardMoves`, in simulated time. The same traffic keeps over 90% without the restart.

**Not tried.** A new owner could cut no slice of a cap with minimums until it has counted the addresses. That changes plans, and came too late to be checked against all the simulated schedules.
