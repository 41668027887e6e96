# A reload showed a second with twice the cap

**Found by** the tester who checked a record against the promises (a model).

**How it showed.** After each reload of a router, rates and `explain` gave one second as nearly empty and the next with up to 19.6 Mbps, under a strict cap of 10. Bills were right.

**Cause.** A stop states the whole of its second. The next process's first sample covers the rest of that second and the next, and all of it was logged in the next.

**Fix.** The log divides that sample by time, and marks both seconds as averaged. Statements are as before.

**Tests.** `UsageTest.ARestartWithinAnySecond*` and `LastSecondTest.ExplainHasThemToo`.

**Cost.** Rates name the server as missing for three seconds of such a restart.

**Ruled out.** A further sample at the end of the shared second would be exact. But its bytes would wait in memory for the next statement, where a router's crash loses none today.
