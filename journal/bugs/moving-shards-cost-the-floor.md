# A busy shard that moves to even out the load can cost the floor

**Open.** The shard's pools are closed from the old owner's promise until the heir has been greeted by its last server, which takes several round trips, and more after a loss.
[The journal](../moving-shards.md) has the steps, and the ways to shorten them.

**Test.** `ScriptedNewOwner.KnownIssue*`. With round trips of 6 to 10 ms and 5% of messages lost, a cap of 10 Mbps in jumbo packets has a second of 89.7%, which ends 80 ms after a move.
That was one of 160 runs.
