# Two token commands at once could lose one of their changes

**Found by** a second tester of the operator's tools (a model).

**How it showed.** In 60 pairs, 6 revoked tokens still worked and 11 new ones did not. All exited with 0.

**Cause.** Each read the file, changed it and replaced it, with no lock.

**Fix.** They lock the file's folder.

**Tests.** `LostWords.TokenCommandsThatRunTogetherAllTakeEffect`.

**Cost.** None.
