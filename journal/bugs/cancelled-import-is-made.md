# An import that was ended with Ctrl-C was made ten seconds later

**Found by** the tester of clients (a model).

**How it showed.** While the servers lagged, the import landed after an acknowledged block, and undid it.

**Cause.** The importer looked for a hang-up once for each step, and then repeated a refused step for up to a minute. Each try also waited
in the `WriteGate` for 2 s.

**Fix.** `StepSubmitter` looks before each try, the gate refuses a waiting step whose caller has gone, and the wait for the servers ends
too.

**Tests.** `StepSubmitterTest.MakesNoFurtherTryOnceTheCallerHasHungUp` and `CalledOff.AWriteThatStillWaitsIsNeverMade`.

**Cost.** None.
