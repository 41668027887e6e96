# A full disk ended a cap's condition

**Found by** the tester who checked a record of requests against the promises (a model). 0.4.0 has it too.

**How it showed.** A server filled a cap, and its disk filled. The cap got `cap_eased` while it went on dropping.

**Cause.** Such a server records no seconds, and was not counted among the running ones whose silence holds a condition open.

**Fix.** It is counted. The condition's end then waits until the disk is mended.

**Test.** Only the tester's script, which needs a real file system. `Conditions.SecondsThatLackARunningServerEndNothing` has the rule.
