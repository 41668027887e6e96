# `upgrade finish` ended an old server in the middle of its drain

**Found by** a second tester of the operator's tools (a model).

**How it showed.** The server exited before it had applied the drain, which then hung, and every bill had a growing gap.

**Cause.** Every server that was leaving was left out of the check, heard or not.

**Fix.** One that is heard counts.

**Tests.** `UpgradeProgress.NamesEachNodeThatItWaitsFor`.

**Cost.** `finish` is refused for the few seconds that such a drain takes.
