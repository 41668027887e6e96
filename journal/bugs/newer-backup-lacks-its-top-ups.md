# A newer backup, restored after an older one, brought no top-ups

**Found by** a tester (a model), before any release had quotas. After a disaster, a customer who had bought 1 MB between the two backups was blocked at 150 kB.

**Cause.** A group that exists keeps its month through a restore, so that an old backup of its own region undoes nothing. That also held for another region's later backup.

**Fix.** A month takes the count of a backup that another region made later, and the larger sum of top-ups.

**What is left.** Top-ups are one sum. If some were bought between the backups and others between the restores, the smaller amount is lost.

**Test.** `Quotas.ALaterBackupOfAnotherRegionBrings*`.
