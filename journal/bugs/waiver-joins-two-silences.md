# waiver-joins-two-silences: a lease could be proved over up to a round trip too early

Fixed. `RandomFaults.TheSameWithManyShards` found it on seed 35, under heavy jitter: a proof had a lease end 17 ms before it did. One shard had the same flaw. No run was seen to pass a cap by it.

1. A replica reports that a server has been silent up to now.
2. A heartbeat arrives late, is counted, and wins a lease.
3. The lease runs out, and the server waives all that it has sent since that heartbeat. The waiver travels faster than the heartbeat did.
4. The replica dates its silence back by the waived time, which is to before the heartbeat arrived, and before the report of step 1.

Each report is true by itself. But the owner joins silences that overlap, and so saw none of the heartbeat. It would then date what it frees too far back.

A waiver now never moves a silence to before the last report that preceded a counted heartbeat. `Waiver.*` plays the four steps.
