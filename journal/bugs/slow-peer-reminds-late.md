# slow-peer-reminds-late: a peer on a slow path reminded a paused server too late

**Found by** a review of [the limits for full links](../full-links.md) (a model).

**How it showed.** Not measured until now. In the simulator, one server of 64 was paused on a stopped clock for 300 to 700 ms, and cut off with a peer whose round trips had been 400 ms a second before. A strict cap carried 104.1 to 105.3%.

**Cause.** After a slow answer, a server reminds only its next few peers for up to 0.8 s, as its link may be full.

**Fix.** In part. That limit is waived the first time in 5 s that the answers stop altogether.

**Tests.** `ScriptedWake.AServerThatIsCutOffWithAPeerWhoseAnswersWereSlowLeaksNothing`.

**Cost.** A link that fills gets one more burst of reminders.

**If the answers keep stopping,** the limit holds. But one reminder in a sleeper's socket is enough, so in such a silence as many again now go to the further peers in turn, and ask for no reply.
`ScriptedWakeBesideAFailingPath.*` was an expected failure. With the sleeper last in turn, in one simulated run each, the fullest second held:

| servers | stop of 150 ms | 250 ms | 400 ms | 700 ms |
| --- | --- | --- | --- | --- |
| 64 | 100.7% | 100.1% | 100.1% | 100.1% |
| 96 | 103.6% | 104.6% | 100.1% | 100.1% |
| 200 | 103.0% | 104.1% | 105.5% | 105.4% |

To take those turns out of the old limit was tried first. Among 64 it left 103% after short stops.

**What is left.** Among more servers, one that wakes before its turn can use its slice for a short lease too long: `ScriptedWakeKnownIssue.NorOneThatWakes*`. For its first 300 ms, a cut looks like a queue that has grown. To remind the whole roster each time would keep a full link full, which once kept 84 servers without a lease for minutes.
