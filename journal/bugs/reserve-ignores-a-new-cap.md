# The room for a kernel's backlog did not follow a change of its cap

**Found by** the tester of the latest fixes (a model).

**How it showed.** A relay's queue stalled with 110 kB, its traffic moved away, and the cap was cut from 10 to 2 Mbps. When the queue emptied 5 s later, a second held up to 114% of the new cap, or 125% if the relay had restarted.
After a restart and a raise to 40 Mbps, the cap got only 80%.

**Cause.** [Reserves](backlog-left-behind.md) are parts of a cap, but stand for bytes. The server bounded its backlog by rates that were parts of the old cap, and the owner kept a lost server's part as it was.

**Fix.** The server multiplies those rates by the old cap over the new. A block in between changes nothing.

**Test.** `ReservesAndNewCaps.*`. In the finder's first case, the fullest second is now 99.7%.

**Cost.** A relay reserves over twice its backlog, which can be all of a cap that was cut. In the finder's case, the cap got 16% while the queue stood.
So that a cut behind a queue that moves stops nothing, the old rates count in full only once a packet has waited for half a second. A cut need not bind sooner.

**Undone.** In `f4b12df6` the owner scaled lost servers' reserves too. That mended the other two cases, but [stopped sound traffic](cut-after-a-restart-starves.md).

**For a lost server.** A report now also gives the reserve in bytes, and says whether the queue has held a packet for over 150 ms. The owner divides those bytes by the cap that it has. For a queue that still moved, it does so only if that makes the reserve smaller.
The tests are `ReservesAndNewCaps.OfAServerThatIsLost` and `Reserves.FollowACut*`. 0.5.0 ignores the new fields, and its reserves stay parts of a cap, so this needs no level.

**What is left.** A queue that stalls only as its server is lost looks like the one above that had emptied. It is part of [the backlog that was never reported](backlog-left-behind.md).
