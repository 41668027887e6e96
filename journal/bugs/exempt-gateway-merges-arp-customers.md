# With the gateway in an exempt or a default prefix, one customer's ARP flood silenced another

**Found by** the tester of packets (a model).

**How it showed.** The quiet customer had 0 to 2 answers of 40, or 6 to 12 with a default group. Errors for packets that are too big failed
alike.

**Cause.** Both limits found the customer by the look-up for charging, which blanks both ends if one is exempt. And a gateway that a default
held was itself the customer of all its answers.

**The first fix** guessed which end was the gateway: an address that no member named. A gateway that an ordinary group named still counted as that one customer.

**Fix.** A packet counts for its sender's customer, and for the pair of that and its target's. It must leave the mean of those two uses in each limit. So a gateway's answers to a quiet customer need only half as much room as its answers to a flood, whatever group it is in. The guess and its look-up are gone.

**Tests.** `LibraryNeighbours.AFlood*Gateway*`, `*NorBesideAGateway*`, which failed with the first fix, `*AStranger*`, and `NeighbourLimiter.AFloodThatVaries*`.

**Cost.** A flood that varies its target gets up to twice the part of one that does not.

**What failed.** Charging both ends and believing the lighter one needs no rule either, but a flood that varies its target would then always find
room.
