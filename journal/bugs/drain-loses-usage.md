# A drain lost a busy server's last statement

**How it showed.** With 30,000 groups and 96 servers, a drain just after an interval's end billed none of the last 2 MB.

**Cause.** The server handed in one message from each replica's last question, five times. The last interval's statement filled it.

**Fix.** A server that stops marks its answers urgent, and a replica then asks again at once, until the stop is booked. The server urges each replica until it sees that, in or out of the roster, and waits up to half a second for a majority before it exits.

**Test.** `DrainTest.ALargeStatementDoesNotHideTheLastOne` in `telemetry_test`.

**Cost.** A planned stop with no majority takes half a second longer to exit, after the slices are handed back.

**Ruled out.** Sending every statement unasked: large and small messages travel apart, and a replica cannot take the last one first.

**Review.** The first reproduction passes. Six random runs on real packets, with one thread and three, drained servers and added them again with and without a restart: every bill was exact. A replica that missed the drain showed false gaps, which [absent-replica-misjudges-gaps](absent-replica-misjudges-gaps.md) mends.
