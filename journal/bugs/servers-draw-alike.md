# servers-draw-alike: evenly paced traffic got 66 to 75% on a long path

**How it showed.** 48 servers, 10 ms each way, and one 36 Mbps cap offered four times that, evenly paced. Random arrivals held the floor.

**Cause.** Every `Policer` began its generator at 0. Servers that had seen equally many packets drew the same number, so all asked or all dropped together, and the pool was swamped and idle by turns.

**Fix.** The policer takes the node's seed, as its workers' lanes already did.

**Test.** `Floor.HoldsForEvenlyPacedTrafficOnALongPath`.

**Cost.** None, but every simulated schedule with a full cap now takes another course.

**Review.** The test fails with the seed put back to 0, and the first reproduction gets 97%. The `shapes` family draws even pacing on paths of 5 to 19 ms each way.
