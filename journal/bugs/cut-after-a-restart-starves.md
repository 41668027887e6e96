# A cut just after a relay's restart stopped a group on every server

**Found by** the tester of the fixes to caps (a model). It came with [a fix](reserve-ignores-a-new-cap.md), and was in no release.

**How it showed.** A relay with a moving queue of 20 ms was restarted, and 2 s later a cap was cut from 40 to 2 Mbps. The group got nothing until 10 s after the stop.

**Cause.** The owner multiplied the lost server's reserve by the cut. That reserve is only a bound on what may wait, and this queue had emptied at once.

**Fix.** The owner no longer scales reserves. To do so only for a stalled queue, it would need reports that say which kind they are of.

**Test.** `ReservesAndNewCaps.ACutStopsNoTraffic*`.

**Cost.** A lost server's queue that has really stalled can again pass a cap that was cut, once.
