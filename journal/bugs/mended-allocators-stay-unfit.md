# Open: mended allocators take no shards for a while

**Found by** the tester of the latest fixes (a model).

**How it shows.** Messages about shares to all allocators are lost for 5 s. Soon afterwards those to one are lost, and its groups forward nothing for 8 s. By reading, it can be 4 minutes after repeats.

**Cause.** [An allocator that most servers did not answer](stuck-relay-closes-shards.md) stays as unfit for a while as one that is deaf now.

No fix was tried. A past fault should rank above a present one. No test shows it yet.
