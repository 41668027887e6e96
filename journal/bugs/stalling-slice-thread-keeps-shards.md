# stalling-slice-thread-keeps-shards: only the node's own thread was timed

**Found by** the tester of shards (a model).

**How it showed.** a0's receiving thread was stopped for 100 ms of every 200. a0 kept its shards, and their caps got 58%.

**Cause.** The pools had moved to the slice threads, and the `StallMeter` had stayed on the node's.

**Fix.** Each slice thread has the same `StallTimer` as the node's, and the worst thread discounts the placement. They are kept apart, or one stall of the whole process would pass for several.

**Test.** `SliceThreadFaults.AThreadThatKeepsStalling*`. In the tester's script, the worst cap now gets 99%.

**Cost.** The receiving thread, and each other that has shards, wakes at least 200 times a second.
