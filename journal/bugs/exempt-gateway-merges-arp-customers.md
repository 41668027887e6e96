# With the gateway in an exempt or a default prefix, one customer's ARP flood silenced another

**Found by** the tester of packets (a model).

**How it showed.** The quiet customer had 0 to 2 answers of 40, or 6 to 12 with a default group. Errors for packets that are too big failed
alike.

**Cause.** Both limits found the customer by the look-up for charging, which blanks both ends if one is exempt. And a gateway that a default
held was itself the customer of all its answers.

**Fix.** One function, `Classifier::party_of()`, serves both. A packet is its sender's if a member names that address, and otherwise its
target's. What others send about a customer is also counted apart from what the customer sends, so a host in no group no longer uses up the
part of the customer that it asks for.

**Tests.** `LibraryNeighbours.AFlood*Gateway*` and `LibraryNeighbours.AStranger*`.

**Cost.** One more look-up for such packets. A gateway that an ordinary group names still counts as that one customer: keep it in no group,
or in an exempt or a default prefix.

**What failed.** Charging both ends and believing the lighter one needs no rule, but a flood that varies its target would then always find
room.
