# `restore --wait` did not wait for the outage policy

**Found by** a second tester of the operator's tools (a model).

**How it showed.** It said "Applied on all 3 servers" while a cut-off server still followed the old policy, at 133% of a cap.

**Cause.** The answer had the version of the groups' step, and not that of the policy's, which follows it.

**Fix.** It has the later one.

**Tests.** `LostWords.ARestoreGivesTheVersionOfItsLastStep`.

**Cost.** None.
