# A new leader ended a condition that had never eased

**Closed** by [deriving events up to a mark](../final-events.md), which replaced the code and most of the tests that this page names. `NewLeader.*` has the stories.

**Found by** the tester who checked a record against the promises, and by the tester of the latest fixes (both models). No release had it.

**How it showed.** A cap was full throughout. Its server died, left or lost its disk, and the leader then changed. The log got a `cap_eased` dated a second after the beginning, which denied up to five minutes of drops.

**Cause.** Since [an earlier fix](changes-of-leader-garble-episodes.md), a new leader dates the end of an open condition by the servers' records. It took a second that lacked a server for a quiet one.

**Fix.** The book tells whether a server that is missing, or has left, may have run in that second. Such seconds continue an open condition.
They do not if the other servers show it up to a time too late for the last leader to have ended it, and not after them. Otherwise one dead server would delay every end around an election.
At first that time was 20 s, and a later showing did not count. The tester of this fix (a model) then got a false end from traffic that had moved to the dead server 15 s before.

**Tests.** `NewLeader.*`.

**Cost.** If only the dead server could show an end, it is dated at the election, up to about 12 s late. After an outage of all allocators it can be five minutes late. Two episodes with only such seconds between them become one. `NewLeader.KnownIssue*` shows both.
