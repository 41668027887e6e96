# scan-starves-a-minimum: a scan of 3,000 addresses left a minimum 72%

**Found by** the tester of packets (a model).

**How it showed.** An address was offered twice its minimum of 20 Mbps, in a cap of 40. Beside 400 Mbps of jumbo packets to 3,000 other addresses, it got 14.5 to 16.7 Mbps.

**Cause.** Each of the scan's addresses had a packet too seldom to be measured, and passed for light. An address that offers more than its minimum was not light, and so came after them. Two thresholds made a scan yield, and this one lay under both.

**Fix.** Traffic within a minimum has [a rank of its own](../minimums.md#a-rank-of-its-own), however much more the address is offered.

**Test.** `AMinimum.IsKeptBesideAScanOfJumboPackets`. The first reproduction now has 20.1 Mbps, and a poorest second of 19.8.

**A twin.** A scan of 45,000 packets a second on one server got a lane, 4 ms deep. A jumbo packet hardly fits the part of it that is kept for light ones, and its minimum got 51%.
A cap with a minimum in use now keeps its queue: `AMinimum.IsKeptByJumboPacketsBesideAFloodThatIsDenseEnoughForALane`. That costs the control thread up to 100,000 packets a second for such a cap, where it was 25,000. Beyond that rate a lane still has no rank for minimums.
