# Blocking one direction stopped IPv6 in the other

**Found by** the tester of connectors (a model).

**How it showed.** Through a relay or the library, a member whose ingress was blocked got all ARP answers and no neighbour advertisement, so
its uploads ended with its neighbour entry.

**Cause.** Neighbour discovery passes within 0.2% of the cap, and that of a block is nothing.

**Fix.** Where only one direction is blocked, it takes its allowance from the other's cap.

**Tests.** `LibraryNeighbours.ABlockOfOneDirection*`.

**Cost.** Bare neighbour discovery crosses a block of one direction, as ARP does.
