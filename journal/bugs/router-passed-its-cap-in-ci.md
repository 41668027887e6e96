# A queue that stalled during a wait for Linux's lock passed a cap

**Found by** `.ci/run` on `5318af85`, in which `Filters.test_attach_lan0__mirror` had a second of 112.9% up and 112.2% down. It passed 24 more runs.
Another test of that run passed its cap [for another reason](second-wait-passes-the-first-cap.md).

**How it was shown.** Each layout's test stalls the wires for 0.4 s by `tc`, which needs the same lock as the daemon's look at the queues. A preloaded library made both wait for a file's
lock before each netlink request, and another process held that at random. Holds of up to 0.6 s never passed the cap in 144 stalls. With longer ones, a stall of 1.7 s gave
107 to 115%, alike in both directions. CI kept no record of the lock, so that it had such a hold is an inference.

**Cause.** This was [the open case of a late look](late-look-overcharges-a-queue.md). Without looks, the surcharge never rose above a half, so the backlog grew without bound.

**Fix,** in steps. The first four went by the number of a device's classes. Each row has 80 stalls, with holds of up to 2.2 s.

| while the look is late, the surcharge follows | stalls over the cap | fullest second |
| --- | --- | --- |
| The longest timed wait, with no limit of a half | 8 or more | 183% |
| Also the age of a backlog that the last look found, until a timed packet leaves | 8 or more | 167% |
| That age moves on with each timed packet, as some are left from an earlier wait | 2 | 110% |
| Also the time for which packets have gone in and no timed one has come out | 0, and 0 of 80 more | 99% |
| **The age of the newest packet that has left, while later ones are inside** | 0, and 0 of 80 more | 99.5% |

Only packets that enter during the wait have times. A queue that drains at 5% takes 0.7 s to pass the first 35 ms of them, which is why the first step did nothing.

**The fourth step cost traffic.** A tester (a model) showed that a shaper with one class may send all others directly, and that the router's own backlog aged though it had gone. A cap at 40% then got a tenth to a third
during the wait. The last step counts no classes: any packet that passes without a wait shows that the device as a whole does not stand.

It also made `test_nor_does_it_cost_more_if_the_daemon_waits_*` fail in 10 runs of 15, after one run had passed. A look that had read its counters before a wait took the waits that belonged to the next one.
That test now passed 36 of 36.

**Wrong guesses** were a step of the wall clock, and for that test, a surcharge that fed itself.

**Cost.** If a filter erases the packets' times, a long wait now lowers nearly full caps on a device with a queue while it lasts, and not only after it.
A surcharge ends only at a look, so a flow that begins during the wait also pays for a slow class that was the device's only traffic.

**What is left.** While another class flows, the limit of a half stays, as that traffic would stop.

**Test.** `test_and_if_the_whole_device_stalls_for_over_a_second`, and every layout.
