# maintenance-looks-unknown: planned work delays events, and marks right ones as doubtful

A tester that wrote none of the code (a model) ran real regions of two to five servers, with one reader that kept its cursor. Each case errs towards "late" or "unknown". The second and the fourth are open.

| what was done | what the reader got | cause |
| --- | --- | --- |
| An idle server was stopped in order, and a cap filled on another | `cap_full` after 27 s, and uncertain. 0.5.0 took 2.3 s | The watch runs up to 4 s behind, and a server does not stay to answer for those seconds. The watch then waits for it as for any other |
| A server was stopped in order, and started 0.1 s later | `traffic_unknown` for 3 s, and uncertain events for 10 s more, in about half of the tries | A starting server records no drops. The simulated one does |
| The allocators were restarted in order, 3 s apart, and one always led | `nodes_unknown` for 31 s | A new process takes the time since the log's mark as unwatched, and forgets that only after following a leader for 5 s |
| At level 2, the leader was killed a minute after a server | `cap_full` after 14 s. At level 3 it took 2.2 s | That log cannot say that the server was given up |
| A server that had been drained and removed was started | `traffic_unknown` for 1 s | Its new statement stretched its time in the book past its removal |

**Fixes.** A server whose stop is in the book is given up at once. So its last seconds are unknown even if it is soon back, where a wait would have fetched them. A follower forgets an unwatched time after one or two seconds. No second after a server's removal is owed.

**Tests.** `Observers.DoNotWaitForAnIdleServer*`, `.LogNoUnwatchedTimeAs*` and `.MissNothingOfARemoved*`. `Observers.KnownIssue*` shows the unknown seconds of a restart.

## After the fixes

One run of each release, with five servers and three allocators as real processes. A cap filled on a server that stayed up. Times are from the second that an event is about until a reader had it.

| what was done | `cap_full` in 0.5.0 | now | what else the reader gets now |
| --- | --- | --- | --- |
| An idle server was stopped | 2.2 s | 2.1 s | `traffic_unknown` for 2 s, and the event is uncertain |
| A server with traffic was stopped | 2.3 s | 2.1 s | the same |
| Four servers were restarted, 3 s apart | 2.2 to 2.3 s | 2.1 to 3.3 s | `traffic_unknown` for 3 s on three of them. All eight events about caps are uncertain |
| The allocators were restarted, 3 s apart | 2.2 s | 2.1 s | no `nodes_unknown` |

Both releases gave the same events about caps, and exact bills.

Without the line of `find_unknown_traffic` that gives a stopped server up, `Observers.DoNotWaitForAnIdleServer*` fails, and the restart of `Observers.KnownIssue*` misses nothing. So that fix trades two known seconds for promptness.

## Ways to keep a stopped server's last seconds

These come from reading the code. None was built.

| way | what stands against it |
| --- | --- |
| The server stays until the watch has read its last second | It now waits 0.5 s at most for its usage to be booked. The watch is 2 to 4 s behind, and a restart cannot forward again until the process has gone. That would lose packets to improve events |
| It sends its last seconds along with its last statement | The most promising. Each replica must keep them, and a sweep must take them in place of an answer. They need a bound on their size, and a place on disk if a later leader is to derive the same events |
| Its last statement says since when it has had no packet | Smaller, but it helps only a server whose traffic has left. It needs a new field in the book, and so a level |

The last two would change `Observers.MissOnlyTheLastSeconds*`, which expects the two unknown seconds. None helps the seconds after a quick start. Look at `Recorder::log_early_part` for those: it marks the first sample as averaged, and `answer_rates` then withholds that second and the next. Whether that explains the 3 s above was not tested.

## A long cut

A server was cut off for 45 s, and dropped 5 s of a group's traffic meanwhile. No event told of that, at either level. 0.5.0 looked back once such a server returned, which [split and doubled other events](../final-events.md).
From level 3, `traffic_unknown` names the server and the span. Below it, only `server_down` and `server_up` hint at it.
