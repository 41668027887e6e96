# A replica that missed a discard kept a false gap

**Found by** a review (a model), with [gaps-that-vanish-or-are-false](gaps-that-vanish-or-are-false.md). **Fixed from level 2.**

**How it showed.** A replica was down while the operator discarded a server's foreign usage, and that server then lost its disk. The time of those records stayed a gap, and the replica passed it on. No byte was wrong.
The replica also kept the gap if the server had been removed meanwhile.

**Cause.** Only the server's disk recorded a discard. To the replica, records that were gone without one were lost, and it moved the account's start back, which nothing can undo.

**Fix.** Books store which records are gone, and whether they were discarded, and exchange that with their inventories. Word of a discard wins. Records that are gone without one are a gap by that list, and no account moves.

**Tests.** `EarlierRegionTest.AReplicaThatMissesADiscard*` and `.NorDoesItIfTheServerHasLeft`. `RegionCreatedAnewTest.TheGapStays*` keeps the true gap.

**Cost.** About 25 bytes in each inventory, for each server that has discarded or lost such records. The gap still stays if every replica that heard the discard loses its disk before it meets the other.
