# A burst made the second page of rates fail

**Found by** the tester who checked a record against every promise (a model).

**How it showed.** While a cap with room dropped part of a burst, the second page of `/v1/rates` got 410 from another allocator, with no fault.

**Cause.** That allocator answered from a sweep that it had made too early to judge the burst, whose digest differed.

**Fix.** Only a first page may look at such a sweep.

**Test.** `Rates.ALaterPageComesFromNoSweep*`, and the tester's script.

**Cost.** One more sweep in that case.
