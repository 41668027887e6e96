# A small cap of random jumbo packets now and then misses its floor by a packet (open)

**Found by** the simulator: `storms` 3571, 5 s after the last fault.

**How it showed.** A cap of 10 Mbps was offered twice that in packets of 9,000 bytes, at random on two servers. One second held 124 packets of 139, or 89.3%. Of 40 redraws of that schedule, 5 missed the floor, down to 87.1%, and most got 91 or 92%.

**Cause.** The guard answers each burst with a hole a second later, and a pool of large packets catches up after a hole, by 50 ms or more. In this run the lead grew from 20 to 73 ms within 4 s, while the queue was almost never empty.
The poor second begins just after a burst, and ends in a hole. Why the lead grows was not proved. Probably the guard allows a little less than the shaper's rate, as it counts whole packets and their round trips, and the shaper makes up for that too.

**Tried,** on the same 40 redraws. Catching up by one packet less: 8 missed. Running 2% slower whenever the debt is over 50 ms, or over 30 ms: 4 missed each time. None was kept.

**Test.** `FloorKnownIssue.RandomJumboPacketsOnASmallCap`. The seed is one that `scripts/check-seeds` plays, so that script now passes over this one miss, by its exact words. The audit names only a cap's emptiest second, so its other seconds between 89.3% and 90% go unseen there.

The seed passed at `70f5195`, and has failed since `0f98636`, which mended two other seeds. Whether that commit made the miss likelier or only redrew the run was not measured.
