# A queue that stalled during a wait for Linux's lock passed a cap

**Found by** `.ci/run` on `5318af85`, in which `Filters.test_attach_lan0__mirror` had a second of 112.9% up and 112.2% down. It passed 24 more runs.
Another test of that run passed its cap [for another reason](second-wait-passes-the-first-cap.md).

**How it was shown.** Each layout's test stalls the wires for 0.4 s by `tc`, which needs the same lock as the daemon's look at the queues. A preloaded library made both wait for a file's
lock before each netlink request, and another process held that at random. Holds of up to 0.6 s never passed the cap in 144 stalls. With longer ones, a stall of 1.7 s gave
107 to 115%, alike in both directions. CI kept no record of the lock, so that it had such a hold is an inference.

**Cause.** This was [the open case of a late look](late-look-overcharges-a-queue.md). Without looks, the surcharge never rose above a half, so the backlog grew without bound.

**Fix,** in three steps, for a device with at most one class. Each row has 80 stalls, with holds of up to 2.2 s.

| while the look is late, the surcharge follows | stalls over the cap | fullest second |
| --- | --- | --- |
| The longest timed wait, with no limit of a half | 8 or more | 183% |
| Also the age of a backlog that the last look found, until a timed packet leaves | 8 or more | 167% |
| That age moves on with each timed packet, as some are left from an earlier wait | 2 | 110% |
| **Also the time for which packets have gone in and no timed one has come out** | 0, and 0 of 80 more | 99% |

Only packets that enter during the wait have times. A queue that drains at 5% takes 0.7 s to pass the first 35 ms of them, which is why the first step did nothing.

**A wrong guess** was a step of the wall clock.

**Cost.** If a filter erases the packets' times, a long wait now lowers nearly full caps on a device with a queue while it lasts, and not only after it.

**What is left.** One class of several keeps the limit of a half, as the other classes' traffic would stop. A queue that stops dead in the middle of a wait shows nothing until it moves.

**Test.** `test_and_if_the_whole_device_stalls_for_over_a_second`, and every layout.
