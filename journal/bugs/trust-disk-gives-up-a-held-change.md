# trust-disk-gives-up-a-held-change: the order of starts decided what a recovery gave up

**Found by** the tester of the operator's tools (a model).

**How it showed.** Three allocators were started with `--trust-disk`, a second apart. The newest disk came last, and its acknowledged change was lost.

**Cause.** A majority went on after 100 ms. And it could elect a shorter log even if the longer one had answered.

**Fix.** From when a majority runs, it waits 5 s for the others, and says whom it is about to give up. In that time it votes for no log that is shorter than one which has answered.

**Tests.** `GateTest.TheOperatorsWordKeepsTheNewestLogThoughItsReplicaStartsLast`, `GateTest.TheOperatorsWordNamesAMissingReplicaAndThenGoesOnWithoutIt`.

**Cost.** A recovery without one allocator takes 5 s longer. One that is started later still loses what only it holds, which is what the option is for.
