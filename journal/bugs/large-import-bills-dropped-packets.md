# Just after a large import, a router billed what its firewall dropped

**Found by** the tester of routers (a model).

**How it showed.** After an import of 30,000 groups, 2 MB were billed to a new group of which nothing left. There was no gap.

**Cause.** The kernel gets its counters for new groups within about a second. Until then the daemon billed each packet as it gave that back.

**Fix.** The kernel bills such packets to a spare counter. The daemon gives them back one at a time, and bills those for which that rises. A packet that leaves only later, as after waiting for another member's cap, makes a gap.

**Test.** `Bills.test_nor_does_it_while_the_kernel_has_no_memory_for_a_new_group`.

**Cost.** In that second, the daemon's threads take turns, and a packet is dropped if it has waited long for its destination's cap.

**Not built.** A gap for every such packet would mark sound bills at each large import and start. Holding them would stop the new groups' traffic.
