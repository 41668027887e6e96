# longer-bursts-drop-whole-slices: a busy slice is withdrawn all at once

**Open in part.** **Found by** the tester who checked the record against every promise (a model).

**How it shows.** The allocators are 48 ms away, and a cap of 10 Mbps is offered 18 on two servers. When its packets begin to come in sixes, it has a second of 86.5 to 89.8%.

**Cause.** A flow goes to the pool once its lumps reach 0.3% of the cap. `limit_churn()` counts its slice as unused by the same test, so all of it moves at once, and lies idle for two round trips.

**What was tried.** Each variant played the same simulated schedules: caps of 6 to 20 Mbps, offered 1.2 to 3 times as much on two or three servers, 40 to 48 ms away, changing twice to trains of 3 to 16 packets.

| variant | schedules under 90%, of 200; the worst second, % | of 400 others |
| --- | --- | --- |
| None | 6; 88.6 | 7; 86.4 |
| A slice counts as used, unless its trains are huge | 49; 75.6 | |
| It does so while a train is under 20 ms of it | 8; 85.7 | |
| It counts as used in inverse proportion to the train; or to its square | 42; 80.3, or 19; 82.0 | |
| A flow keeps its slice up to a lump of 0.5% | 5; 87.6 | |
| On a long path, it keeps it up to 3% | | 12; 84.8 |
| A slice with trains gets the pool's long queue | 1; 89.9 | 6; 86.2 |
| The last two together | | 8; 83.6 |

Trains do leave a slice partly idle, so moving it slowly costs more than moving it at once. The long queue's gain on the first schedules was chance.
Keeping slices longer raised the mean of the emptiest seconds from 93.9 to 95.6%, but left as many misses. Nothing was kept.

**What the simulator shows.** The finder's exact case misses on real processes, but keeps 92.5% there. Of eleven poor schedules above that were looked at, ten had their worst second 1 to 4.5 s after the trains had *ended*.
That is when flows move back to slices.

**That was a second cause, and is mended.** The trains' last burst returns as a hole of about 100 ms each second, through which the pool queues. No share is to move meanwhile, as the queued packets would be dropped for blocking the new slice.
But on a long path the pool queues through holes from 24 ms, while moves stopped only from 60 ms. Both now go by the same length. Of the test's first 80 seeds, 7 missed, down to 84.2%, and now one has 88.5%. Asks rose by 4%.

| also tried, on those seeds | misses; the worst second, % |
| --- | --- |
| Never dropping a packet for blocking a slice that holds less than waits for the pool | 4; 89.0. It raised the shortfall of two full caps by a third |
| Pacing a full pool at its share less the round trip | 17; 85.2 |
| The fix, and slowing the pool while it queues through a hole | 2; 88.8 |

**Test.** `TrainsThatComeAndGo.KeepTheFloorOnALongPath` was the expected failure. The last miss in its 60 seeds went once a flow [kept its slice up to a lump of 0.5%](stalls-cost-the-floor.md#lossy-paths-on-real-processes-only). `TrainsThatEnd.*` plays the five that missed at first.
Of the next 345 seeds, 3 still miss, down to 89.0%: `FloorKnownIssue.TrainsThatComeAndGoOnALongPath`.
