# peers-tables-replace-slow-deltas: a server threw away the changes that it had gathered

**Found by** a review of changed tests (a model). `Feed.DeltasThatComeSlowly*` had been given 2.3 s to set its scene, as it failed with 1.3.

**How it showed.** A server was fetching missed changes over a slow path. A peer said that it no longer had those, and the server began to load that peer's whole tables instead.

**Cause.** It waited for its replica only once repeated batches had shown the path to be slow.

**Fix.** A server that has gathered changes also gives the replica 400 ms from its last message, as it does in a download.

**Test.** `SlowDeltas.NorBeforeThePathIsKnownToBeSlow`, with the first test's time and check.

**Cost.** If the replica dies in the middle, the peer's tables come up to 400 ms later.
