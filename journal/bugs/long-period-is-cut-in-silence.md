# A bill for a long or expired period left out its start, with no gap

**Found by** the tester of clients and tools (a model).

**How it showed.** A bill for 101 days had 200 kB of 800 kB, and no gap. Only its `from` had moved. A month that had partly expired was cut in the same way.

**Cause.** A report holds at most 100 days, and none that have expired. It dropped the rest of the period as it drops the time before the region began.

**Fix.** If the region was there in the part that is left out, the report begins with one more interval, which has no bytes and is a gap of `unknown`. It does not count in the percentile. A refusal would have broken callers who ask for all that there is.

**Test.** `UnprovenTimeTest.APeriodThatHasExpired*`, and the tester's script.

**Cost.** Such a report has that gap for every group, also for one that was created later. Ask from a later time to be rid of it.
