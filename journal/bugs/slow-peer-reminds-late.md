# slow-peer-reminds-late: a peer on a slow path reminded a paused server too late

**Found by** a review of [the limits for full links](../full-links.md) (a model).

**How it showed.** Not measured until now. In the simulator, one server of 64 was paused on a stopped clock for 300 to 700 ms, and cut off with a peer whose round trips had been 400 ms a second before. A strict cap carried 104.1 to 105.3%.

**Cause.** After a slow answer, a server reminds only its next few peers for up to 0.8 s, as its link may be full.

**Fix.** In part. That limit is waived the first time in 5 s that the answers stop altogether.

**Tests.** `ScriptedWake.AServerThatIsCutOffWithAPeerWhoseAnswersWereSlowLeaksNothing`. What is left: `ScriptedWakeKnownIssue.NorOneThatIsCutOffWithAPeerWhoseSlowPathKeepsFailing`.

**Cost.** A link that fills gets one more burst of reminders.

**What is left.** If the answers keep stopping, the limit holds, and the sleeper can use its slice for a short lease too long. For its first 300 ms, a cut looks like a queue that has grown. To remind the whole roster each time would keep a full link full, which once kept 84 servers without a lease for minutes.
