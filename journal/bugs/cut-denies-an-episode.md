# The events of a cut-off server left out most of the cut

**Closed** by [deriving events up to a mark](../final-events.md), which replaced the code and most of the tests that this page names. `CutServer.*` has the stories.

**Found by** the tester who checked a record against the promises (a model). 0.4.0 has it too.

**How it showed.** One server was cut off for 25 s, and a customer lost a quarter of its traffic all that time. The log had `provider_drops` for only the last 2 s.

**Cause.** When the server returned, the leader logged the present second's condition at once. It then found the earlier seconds, and threw all of them away, as they lay within 10 s of a logged episode.

**Fix.** Any part of a found episode that the log lacks becomes an episode of its own, if it is over 10 s long. Shorter parts are still left out, or each small difference between two leaders' dates would make events.

**Test.** `CutServer.HasItsTimeTold*`. The tester's script passes in both its forms.

**Not chosen.** Holding the new beginning until the earlier seconds are read would give one episode. But it would delay every beginning after any server's return, by half a minute among 1,000 servers.

**What that left open.** One episode is told as two or three that meet, and the part from the cut comes last (`CutServer.KnownIssue*`). So a cap that was full throughout gets a `cap_eased` at the start of the cut, if the leader took its servers for dead.
A part that waits for the open episode's end is [lost if the leader leaves first](outage-garbles-events.md). That left 82 seconds of 36 caps untold in one run of the tester's random faults, and 55 before the fix, with other leaders. Another run went from 38 to none.
