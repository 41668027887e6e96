# A ceiling's real drops were called shadow drops in the second of the switch

**Found by** the tester of bills (a model).

**How it showed.** `explain` reported 3 kB of 669 kB as real, in the second in which shadow mode ended.

**Cause.** A ceiling's losses took the group's present mode, and were added to its first line whatever that line's mode.

**Fix.** They keep the mode that they were counted under, and are merged as a group's own lines are.

**Tests.** `CollectedTrafficTest.ACeilingsRealDrops*`.

**Cost.** None.
