# A recovery on wall clocks that were behind left a low bill with no gap

**Found by** the tester of the operator's tools (a model).

**How it showed.** Every allocator and one server lost their disks, and the wall clocks were 20 minutes behind the region's clock. After either remedy, an interval of 601 kB was billed 401 kB, with no gap.

**Cause.** The allocators start first, and end the lost time by their clock. The servers then move that clock past their records, which so lay after the lost time, and needed no proof.

**Fix.** If a server's records move the clock by over 10 s, which quick restarts do not, within an hour of a founding or a lost period, the lost time reaches to the new present.
That alone passed the tester's script, whose region had mostly been off. But a server on an empty disk that leaps too states those seconds as empty. So if one has been heard, all of the leap is a gap.

**Test.** `LostServersTest.SoIsALostDisksTimeThatLiesAhead*`.

**Cost.** Those of the leapt seconds in which no server had a lease are a gap, and all of them beside an empty disk.
