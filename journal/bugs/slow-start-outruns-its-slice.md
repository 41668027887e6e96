# slow-start-outruns-its-slice: CUBIC settles far below a large cap

**Open.** Found by the simulator's family `downloads`.

**How it shows.** In 5 of 120 seeds, CUBIC got 10 to 68% of a shaper's goodput over 10 s. All had caps of 30 Gbps or more,
and round trips of 20 or 100 ms. Through real routers with 20 ms, one or eight flows got 16 to 89% of 10 Gbps, and one run of
three got 51% of 2 Gbps. Those runs lasted 3 s, and are not traced. At 10 Gbps their one thread was also too slow.

**Cause.** The first windows come at the speed of the sender's link, and overflow a default slice before their mean rate is
worth a report. In those seeds they wait for about 20 ms, and some are lost. That ends the slow start, after which CUBIC grows
by a few percent a second.

**What would mend it.** Report TCP as soon as it draws its lane down, and give it its room on that report alone.

**Test.** `Downloads.KnownIssue*`.
