# After an outage, episodes were repeated or ended before they began

**Closed** by [deriving events up to a mark](../final-events.md), which replaced the code and most of the tests that this page names. `Observers.TellAnOutagesEpisodes*` has the story.

**Found by** the tester of the latest fixes, and the last row by the tester of clients (both models).

| how it showed | cause | fix |
| --- | --- | --- |
| An end was dated before its beginning, which then came again. A simulation also showed ends up to 12 s late | The survivor and the new leader both told of the outage. The leader took whichever episode was open for the one that it had in hand | It drops an episode that the log has passed, and dates an end from the logged beginning |
| After all allocators were cut off, healthy servers went down and up within a second | A replica judged the servers as soon as it heard the first again | Hearing nobody counts as a pause, after which it waits and looks back |
| A cap whose `cap_full` had left the log got a false end at the next election | The beginning was taken to be the start of the look back | It is taken to be just before the oldest event |

**Tests.** `SurvivorAndNewLeader.*`, where half of 300 seeds failed before, `NewLeader.EndsNothingAfterAll*` and `.EndsNoEpisodeWhoseBeginning*`.

**Cost.** While it looks back, a leader reads the events since its election again.

**What that left open.** A new leader logs an episode that began in its last 8 s before it finds that cap's earlier ones. Those wait in memory for its end, and are lost if the leader leaves first (`Observers.KnownIssue*`), as the tester of these fixes (a model) found. Holding back the newer one would delay events after every election, by half a minute among 1,000 servers.
