# A new leader lost the events of a long cut, or ended its unknown span too early

**How it showed.** What a server had dropped in a long cut got no events, if the leader changed before it returned. A first fix, `4bbd6516`, failed seed 66 of `RandomHistory`, and was undone.

**Cause.** That seed showed an older bug. There were four:

- The watch went back only to its own start, and not to the start of the unknown span in the log.
- It did not go back at all if the server had returned before its first second.
- The log's mark went back with it. A leader that was elected just then ended the unknown span there, and left later uncertain events outside any span.
- A second from before the watch's start counted as proof of when an inherited condition was last seen. Its end was then wrong, and not marked.

**Fix.** Any watch that finds an open span of a server that answers goes back to that span's start. The mark stays put meanwhile, and only a later second settles an inherited condition.

| | seeds of `RandomHistory` that fail, of 6,000 |
| --- | --- |
| Before | 40, and none of the first 200 |
| With only the first mended, as in `4bbd6516` | 60 |
| With the first three | 1,114 |
| With all four | 0 |

**Tests.** `CutServer.ThatStaysAwayThroughAnElection*`, `Conditions.ALeaderThatIsElectedAsAServerReturns*`, and `ElectionsInALookBack/RandomHistory.*`.

**Cost.** Each leader that is elected before the span has ended reads it again, and present events wait for that.
