# `restore` said "the change is saved", and nothing was restored

**Found by** the tester of clients (a model).

**How it showed.** While the servers lagged, it exited with 3 and that message.

**Cause.** The `WriteGate` says so of any command whose answer it has held for too long. Here that was only the first step, and its error
was passed on as that of the whole call.

**Fix.** Only the deciding step can make an error say that the change may be saved. Any other step's timeout becomes "this call changed
nothing". The reverse could happen too: a restore whose groups were saved reported its policy step's error as if nothing had changed. It now
says what is left to do.

**Tests.** `StepSubmitterTest.NeverCallsAnImportSavedForAStepThatOnlyPreparesIt`.

**Cost.** None.

**What failed.** I first meant not to hold the answers of preparing steps. But that hold is what keeps an import to the pace of the servers.
