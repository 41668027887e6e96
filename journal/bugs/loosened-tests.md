# Tests that were loosened before 0.4.0

**Found by** the review of the tests and judges of 0.4.0 (a model). Limits had been widened, and most expected failures of a floor allowed a miss of any depth.

| test | now | evidence |
| --- | --- | --- |
| `Shards.GoToAReplicaThatJoins`, `ShardsOfFive.AllHaveOwnersSoon*` | 10 s again, not 20 | Both pass |
| `FloorKnownIssue.AnOwnerThatStallsOnceASecond` | The usual shards are played again, with each replica stalling in turn: `AReplicaThatStallsOnceASecond.*` | No miss in ten draws |
| `FloorKnownIssue.*`, and the expected failures of slow disks and long holds | Each fails if its miss grows deeper than a bound. The brief outage on thin shares has an empty second, so it has none. How often a rare miss comes is bounded only by `scripts/check-seeds` | The simulated ones were played with ten to twelve draws, and each bound lies a few points under the worst |
| `EvenLongPaths.CarryDemandThatHops` | The mean of ten runs must reach 90%, and each 88%. **Not put back** | Five of ten sets of ten had a run of 89.4 to 89.9%, which is [the open issue](hopping-demand.md) |
| `PoolStory.AsksForEverMore*` | Half of the first second's packets must pass. **Not put back** | 545 of 1,000 do |
| `Feed.DeltasThatComeSlowly*`, now `SlowDeltas.*` | Put back: after 1.3 s too, no chunk may be sent | [The fix](peers-tables-replace-slow-deltas.md) |
| `test_nor_does_a_silent_neighbour_on_a_link_without_stamps` | The same checks, in a scene where Linux drops nothing. Such drops have a test of their own | [The trace](silent-neighbour-bills-a-packet.md) |
