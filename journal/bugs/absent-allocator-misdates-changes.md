# An allocator that had been away misdated a change

**Found by** the tester who checked a record of requests against the promises (a model). 0.4.0 has it too.

**How it showed.** In `explain`, it dated a change of cap at its own return, 16 s late, and called the answer complete.

**Cause.** It logs a change when it sees it, and only a restart counted as a break in its watch.

**Fix.** A change that is over 2 s old, and that it sees after over 2 s out of step, is a break too. The answer of an allocator without one then wins. Both are needed, as the change's time is from another machine's wall clock.

**Test.** `Past.AReplicaThatWasPausedDates*`.
