# maintenance-looks-unknown: planned work delays events, and marks right ones as doubtful

A tester that wrote none of the code (a model) ran real regions of two to five servers, with one reader that kept its cursor. Each case errs towards "late" or "unknown". The fourth is open, and so is [the wait for a dead server](#a-dead-server).

| what was done | what the reader got | cause |
| --- | --- | --- |
| An idle server was stopped in order, and a cap filled on another | `cap_full` after 27 s, and uncertain. 0.5.0 took 2.3 s | The watch runs up to 4 s behind, and a server does not stay to answer for those seconds. The watch then waits for it as for any other |
| A server was stopped in order, and started 0.1 s later | `traffic_unknown` for 3 s, and uncertain events for 10 s more, in about half of the tries | A starting server records no drops. The simulated one does |
| The allocators were restarted in order, 3 s apart, and one always led | `nodes_unknown` for 31 s | A new process takes the time since the log's mark as unwatched, and forgets that only after following a leader for 5 s |
| At level 2, the leader was killed a minute after a server | `cap_full` after 14 s. At level 3 it took 2.2 s | That log cannot say that the server was given up |
| A server that had been drained and removed was started | `traffic_unknown` for 1 s | Its new statement stretched its time in the book past its removal |

**Fixes.** A server whose stop is in the book is given up at once. A follower forgets an unwatched time after one or two seconds. No second after a server's removal is owed.

**Tests.** `Observers.DoNotWaitForAnIdleServer*`, `.LogNoUnwatchedTimeAs*` and `.MissNothingOfARemoved*`.

## After those fixes

One run of each release, with five servers and three allocators as real processes. A cap filled on a server that stayed up. Times are from the second that an event is about until a reader had it.

| what was done | `cap_full` in 0.5.0 | now | what else the reader gets now |
| --- | --- | --- | --- |
| An idle server was stopped | 2.2 s | 2.1 s | `traffic_unknown` for 2 s, and the event is uncertain |
| A server with traffic was stopped | 2.3 s | 2.1 s | the same |
| Four servers were restarted, 3 s apart | 2.2 to 2.3 s | 2.1 to 3.3 s | `traffic_unknown` for 3 s on three of them. All eight events about caps are uncertain |
| The allocators were restarted, 3 s apart | 2.2 s | 2.1 s | no `nodes_unknown` |

Both releases gave the same events about caps, and exact bills.

## A planned stop

A server now sends its last eight seconds along with its last statement, and a sweep takes them if the server does not answer. Each replica keeps them in memory for five minutes. 0.5.0 skips the field.
A second with over 1,024 lines is left out, which bounds the message and the replicas' memory. That second is unknown as before, and so are all of them to a replica that has restarted or missed the message.
At first the sweep preferred them, and so missed what a new process had added to the second of the stop: `UsageTest.ARestartWithinAnySecond*` showed that.

The unknown seconds after a quick start had another cause than was thought. `Recorder::log_early_part` marks the first sample as averaged, and `answer_rates` withholds that second and the next, even if both are empty. To answer for all empty averages mended that, but also covered late samples, which `Rates.SoDoSecondsThatShare*` forbids.
To leave that mark off an empty sample only moved the two unknown seconds one earlier. By reading, `ServerLog::amend` marks the second of the stop too. Left to try: clear that one when the first sample proves empty.

| on a fake clock | before | with the last seconds | answering for empty averages |
| --- | --- | --- | --- |
| A server stops, and stays away or is back after 15 s | 2 s unknown | none | none |
| An idle one is back after 0.1 s, at ten points of a second | not run | 2 s unknown, in 8 of 10 | none |

Real processes were not measured again. The tests are `Observers.MissNothingOfAServer*`, `.KnownIssueMissNothingOfAnIdleServer*`, `.TellOfTheLastSeconds*` and `.MissOnlyTheLastSeconds*`.

| weighed, and not built | why not |
| --- | --- |
| The server stays until the watch has read its last second | The watch is 2 to 4 s behind, and a restart cannot forward again until the process has gone. That would lose packets to improve events |
| Its last statement says since when it has had no packet | It helps only a server whose traffic has left, and needs a new field in the book |

## A long cut

A server was cut off for 45 s, and dropped 5 s of a group's traffic meanwhile. No event told of that. 0.5.0 looked back once such a server returned, which [split and doubled other events](../final-events.md).

The watch now goes back to where it gave that server up, and reads on in order. It changes nothing that it has told: a second counts only for conditions whose last event is no later. So events still alternate, and each cap's times still rise. The late events are uncertain, and `traffic_unknown` keeps its span.
It returns to the present at the first second that the server has lost, so one that crashed costs only a few sweeps.

Present events wait meanwhile. That is why it goes back five minutes at most, which by the limit on sweeps takes 3 s among 96 servers and 30 s among 1,000. A leader that is elected meanwhile [goes back too](election-cuts-a-look-back-short.md).

The tests are `CutServer.ThatStaysAwayLong*` and `Conditions.AServerThatReturns*`. `RandomHistory` and `RandomFaults` pass unchanged.

## A dead server

**Open.** Its death delays the next events by 30.4 s, once: `Observers.KnownIssueAreNotDelayedByADeadServer`.

No design is both prompt and exact. Let a server fall silent in second m, and a cap fill on another in second m + 2. If the first is dead, the cap filled at m + 2. If it is cut off, it may have recorded a full cap since m + 1.
The leader has the same messages in both until the cut ends, and a reader cannot be made to forget an event. So an event that comes sooner must be marked uncertain, after every cut that outlasts the wait.

**Tried:** a wait of 2 s, in `717736db`. It changes two constants, as the look back above does the rest.

| | wait of 30 s | of 2 s |
| --- | --- | --- |
| `cap_full` beside a dead server | after 30.4 s | within 5 s |
| Seeds of `RandomFaults` with cuts of up to 23 s whose log is exact, with nothing unknown | 15 of 15 | 1 of 15 |
| Seeds that also lose records, in which each event is true or marked | 15 of 15 | 15 of 15 |

It was undone, as it gives up what that test of faults demands. The wait costs only time.

A second model read this argument and found it sound. It shows that some cuts must give uncertain events or some deaths late ones, and not that 30 s is the right wait: beside a dead server the event is both late and uncertain.
