# quiet-cap-drops-at-peak: a flow at a quarter of its cap lost packets for part of a second

**How it showed.** In two of three [runs at peak](../floor-costs.md#the-peak-workload-on-real-processes) of 8c13863, one group of 30,000 had a second with 87.9% and 72.7% of what it offered. Each was one steady flow of mixed sizes on one server, at 20 to 25% of its cap.
The same seeds on 0f7d257 did not show it, but the fault is older than that release.

**Cause.** Such a flow is too large for a slice of three times its rate, and too small to have the default slices recalled. So it lives on the pool, beside a default slice that takes 230 ms to pay for one full packet.
When an answer was 10 ms late and a packet behind had a place on that slice, the first packet was put on the slice too, however long it must wait there. The tokens behind it ran out meanwhile.
Those packets were then overdue in turn, and the queue crawled at the slice's rate, with the pool answering in 3 ms, until its packets were 280 ms old.

**Fix.** A packet goes to its slice only if its turn there comes as soon as an answer would. On a cap with room, one that has a place but would wait longer than that asks the pool.

**Test.** `SmallSlice.DoesNotHoldUpAFlowThatThePoolServes`: without the fix it loses packets and holds others for 280 ms. `SmallSlice.StaysBusyWhileThePoolDoesNotAnswer` guards what the old rule was for.

**Results.** Forty such flows on 96 servers, simulated for 10 s. Each cell has the worst group's loss and the delay's p99.

| conditions | 0f7d257 | before the fix | after |
| --- | --- | --- | --- |
| `--stall-ms 150` | 1.1%, 117 ms | 0.5%, 115 ms | 0, 100 ms |
| `--stall-ms 60 --timer-ms 5 --jitter-ms 5` | 0.4%, 123 ms | 0.3%, 160 ms | 0, 51 ms |
| `--stall-ms 30 --loss 0.1` | 16.1%, 250 ms | 2.2%, 217 ms, with a second of 76% | 0, 22 ms |

On real processes the fault is too rare to compare. Seeds 88201 and 88202 were each played twice more on 4214c7f and on the fix, alternately, on an idle machine of 32 cores, and neither commit showed it.
So the two first failures are tied to this cause by the kind of flow and of loss, not by a trace. All four runs with the fix held. One of 4214c7f broke otherwise: five full caps had seconds of 87 to 89%, which was not traced.

Seeds 88201 to 88203 then held on both 4214c7f and 5421076, which has later fixes too.

**Cost.** None measured: the servers' CPU, the asks and the delays of those runs overlap.

**Leads that were wrong.** The brake on asks plays no part: the test has none. The reports' stalls of 70 to 94 ms are servers' waits for a core, which 0f7d257 did not record. Its delay and recovery were no better.
