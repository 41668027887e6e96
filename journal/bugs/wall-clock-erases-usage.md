# One wrong wall clock erased all usage

**How it showed.** After a stop of all nodes, two allocators of three started first, one with its wall clock a year ahead. The region's clock went there, and every replica pruned its whole book.

**Cause.** A cold start took the later of two readings, and pruning trusted the clock. The creep had the same fault: with two replicas up it followed the later clock.

**Fix.** A cold start needs two wall clocks that agree, or the median of three; servers' clocks count. Until then a replica answers usage calls by a guess, and files and expires nothing. The creep goes only as far as both middle
readings agree. An interval expires only if it is both old and outside the newest 28,800, so even a leap of every clock erases nothing.

**Tests.** `WrongClockTest.*` and `UsageTest.EveryWallClockAYearAheadErasesNothing` in `telemetry_test`.

**Cost.** Booking at a cold start waits for a third clock when two disagree. There is still no way to set back a clock that a majority got wrong.

**Ruled out.** The earliest reading that is not behind the record: a clock that is an hour slow would win after a longer stop. A bound on each prune: it only delays the loss.

**Review.** Both tests fail with their rule removed, and the first reproduction passes. A twin was left: one flipped bit in an account's last second moved the region's clock by 62 years at a cold start (see [flipped-bit-changes-bill](flipped-bit-changes-bill.md)).
