# Time before a region's creation lowered its percentiles

**Found by** the tester of upgrades (a model).

**How it showed.** In a region that was filled from an older one's backup, a group of its own had a percentile of 0 after the upgrade, and 289 gaps. [An earlier fix](lost-days-are-no-gap.md) brought this, and no release had it.

**Cause.** Every report was stretched back to the older region's start, and the percentile ranked those intervals as zeros.

**Fix.** The percentile begins with the first server's account, as before. The report of a name that has only had this region's serials is not stretched.

**Test.** `EarlierRegionTest.ThatTimeLowersNoPercentile*`.

**Cost.** A customer who is created again before the restore keeps the new serial, and so shows the lost days' gaps only in the list of all groups.
