# Adopting one server's records before another's left a false gap

**Found by** the fixer of bills (a model), by reading.

**How it showed.** In a region that was created anew, an exact bill kept a gap of a second after all usage was adopted.

**Cause.** An adopted statement told of a peer's start. The peer's record of that second was still kept aside, so the book took the run for lost.

**Fix.** Such word waits until that server's records are decided on.

**Test.** `RegionCreatedAnewTest.WordOfAPeersRun*`.
