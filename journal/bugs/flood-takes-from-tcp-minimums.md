# flood-takes-from-tcp-minimums: jumbo TCP got 28% of its minimum beside a flood

**Found by** the tester of packets (a model).

**How it showed.** Ten addresses with minimums of 3.2 Mbps were each offered 16, in jumbo packets of TCP. Beside a flood of shorter packets that allow ECN, the poorest got 28 to 37% of its minimum.

**Cause.** An address that is offered more than its minimum had only fair and excess packets, as the flood has. A fair packet that finds no room is not made up for beyond a factor of two. Why the flood won so clearly was not traced.

**Fix.** Traffic within a minimum has [a rank of its own](../minimums.md#a-rank-of-its-own). The chance of the address's other packets is lowered to match, so that it takes no more than its equal share of the rest.

**Test.** `AMinimum.IsKeptByJumboTcpBesideAFloodOfShorterPackets`. In the first reproduction the poorest address now has 3.8 Mbps.

**Cost.** [As for a mild flood](mild-flood-starves-a-minimum.md).
