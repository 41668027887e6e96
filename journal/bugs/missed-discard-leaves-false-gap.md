# A replica that misses a discard can keep a false gap

**Open.** Found by a review (a model), with [gaps-that-vanish-or-are-false](gaps-that-vanish-or-are-false.md).

**How it shows.** A replica is down while the operator discards a server's foreign usage, and that server then loses its disk. The time of those records stays a gap, and the replica passes it on. No byte is wrong.

**Cause.** Only the server's disk records a discard. To the replica, records that are gone without one were lost.

**A fix to try.** Let books store the discards that they hear of, and exchange them before they move an account's start. That needs a new field in the inventory, and has not been built.

**Test.** `EarlierRegionTest.KnownIssue*`.
