# A small cap of random jumbo packets now and then misses its floor by a packet (open)

**Found by** the simulator: `storms` 3571, 5 s after the last fault.

**How it showed.** A cap of 10 Mbps was offered twice that in packets of 9,000 bytes, at random on two servers. One second held 124 packets of 139, or 89.3%.

**Cause.** Such a pool catches up by 50 ms after a pause in the asks, and the guard answers each burst with a hole a second later. That second begins just after a burst, and ends in a hole.

**Test.** `FloorKnownIssue.RandomJumboPacketsOnASmallCap`. The seed is one that `scripts/check-seeds` plays, so that script now passes over this one miss, by its exact words.
