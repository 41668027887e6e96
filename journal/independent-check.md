# An independent check of the promises

The simulator and the lab share one auditor, so one misreading of a promise would pass both. `tests/promises` was written
afresh by a model that wrote none of the product and read none of its code, the auditor's included. It uses only the
outside interface. [The docs](../docs/developers/checking.md) say how to run it. A second model, which also wrote none of the product,
listed the promises again at eea6527, and added roster changes, holds and two full caps that share packets (bb68d2b). A seed means other
traffic and faults from that commit on. A third listed them at 9ebb577, and added unequal caps, packets of 64 to 9,000 bytes, rolling upgrades and
the checks *alone*, *majority* and *outage floor* (356c993), which changed the traffic once more. A fourth listed them for the new core, and added trains, ceilings,
`unlimited`, cordons, slow disks, large writes, stopped clocks, cold starts and restarts without a majority. A fifth listed them at 5c69182, changed nothing in the checker, and made [the last check](#the-last-check). A sixth [repeated it](#repeated-after-one-fix) at 77b9313, and a seventh [again](#repeated-after-a-second-fix) at 0e74eb7. The runs of those four are under [The new core](#the-new-core); the sections after it are about the old one, but for [the check of 0.3.0](#the-check-of-030).

## What is promised

| promise | checked |
| --- | --- |
| Strict: at most the cap + 1% in any second, for each group and direction, through crashes, pauses and partitions | yes |
| Loose: any excess ends within 3 s | yes |
| A server without a lease forwards at most cap ÷ N | yes |
| An acknowledged change is saved, and never rolled back | yes, with old disks, empty disks and losses of power |
| A change of cap, mode or member binds every reachable server within 2 s | yes, by packets |
| Steady demand above the cap gets 90% within 2 s, given a majority and more than K reachable servers | yes |
| Full service within 2 s of one of two dead replicas' return | yes, as that floor |
| Without a majority, each connected server gets 90% of cap ÷ N, less one packet a second | yes |
| Any replica answers any call; reads are never stale; `If-Match` and `Idempotency-Key` work | yes |
| Datagrams go on unchanged, once and in order | yes |
| A wall clock's step changes nothing | yes |
| Two groups that share packets, and are both over their caps, each get their floor and keep their cap | yes. Over 6,000 such packets a second on one server: in one run with altered traffic |
| A packet that one of its two buckets refuses is charged to neither | only through those floors |
| A drained server stops, an added one starts, and the bounds and floors hold meanwhile | yes, under faults |
| No packet is held for over 300 ms | on one machine |
| A server on its own falls to next to nothing within 800 ms | yes |
| Without a majority, no write is acknowledged and no read answered | yes |
| A region can be upgraded from 0.1.0, and rolled back, one node at a time | on one machine, with faults while the versions are mixed |
| A dead server's share is reused after 400 and 800 ms; thin traffic waits about 150 ms for a new owner | no: only the floor's 2 s |
| Five replicas, changes of replica, removal of a dead server, imports, backups, shadow mode, full and corrupt disks, two processes with one identity, hostile bytes, a majority lost for ten minutes | no |

`test_doctored.py` shows each check failing on a spoilt record, and passing on a sound one. Four faults planted in real records were each named too:
twenty dropped packets let through (101.02% of the cap), 15% of a group's second removed, a saved group missing from one replica, and a read of an old version.

## Findings

| | what broke | seen at | state |
| --- | --- | --- | --- |
| 1 | **The floor, 0% for about 4 s in the whole region.** The leader's paths had 100 to 200 ms of delay each way and 30% loss. It kept its leadership, and the servers stayed leased and ready. `--scripted --servers 96 --seed 2`, at 156.5 s | a7d7766 | Since 89cb5e5 a slow leader hands over. Two runs of that fault on 96 servers at c1d5e7a held |
| 2 | **The floor, 83.7%.** Four of eight servers woke from a 6 s pause. One of them kept an outsize share for over 2 s. `--seed 15 --seconds 240`, at 28.7 s | dc334c6 | Since e973906 a stall's backlog is forgotten. Four runs of those faults at c1d5e7a gave 98.8% or more |
| 3 | **90% of cap ÷ N without a majority, on thin shares.** A 10 Mbps cap gave 89.1% on 24 servers, 89.9% on 48 and 76.8% on 96, with the one packet allowed for. Mixed sizes are worst; Poisson arrivals gave 86.0%. At 96 servers a share is 9 packets a second, so the longest hold, about 270 ms, is under three packets | 4ea5478 on | **Open** at 149946c, in every run on 96 servers: 67.8% at worst. The mean over a stretch of an outage was under 90% on one server, at 86.4%, for a cap that shares packets with another full one |
| 4 | Packets between two groups were reordered, mostly just after a repair | 4ea5478 | Addressed by 63a62e4; seen in no valid run after 4ea5478 |
| 5 | An address's packets overtake its own held ones when it changes group: up to 1,686 in a run | 4ea5478 on | Fixed: those held packets are dropped at the change |
| 6 | **The floor, 87.0 to 89.3%,** three times on 10 Mbps caps, in the same 96-server run. The region and the checker shared 8 cores, and packets in no group took up to 46 ms in those seconds | eea6527 | Cause not found. One run at 11085f8 gave 92.1%, which does not show a fix |
| 7 | Two servers took 318 and 326 ms over a packet, just as 32 servers woke from a pause. Packets in no group then took up to 288 ms, so the wait was probably in the socket | eea6527 | 279 ms in the run at 11085f8. At 9ebb577, 310 ms on an overloaded machine, while packets in no group took 44 ms. At most 291 ms at 149946c |
| 8 | **The floor, 85.8 to 89.3% on eight caps at once.** The leader's paths got 100 to 200 ms of delay each way and 30% loss. The two caps that were traced passed nothing for 0.75 s, until another replica led. The old leader then stood for term 70004, the new one stepped down in that term, and its second election stopped them for 0.15 s more. `--scripted --servers 96 --seed 9212`, at 157.6 s. Packets in no group took 1 ms | 149946c | **Open** |
| 9 | **The floor, 89.8%,** on a 10 Mbps cap that shares packets with another full one. Every server's control path had a round trip of 20 to 30 ms and 2% loss each way. `--scripted --seed 9211`, at 118.6 s. Packets in no group took 1 ms | 149946c | **Open** |
| 10 | An added server forwarded after 4.10 s, against the checker's 4 s, in two runs. In each the leader was cut off 1.95 s into the wait | 9ebb577 on | As designed: a new leader starts the wait afresh. The limit was left as it is |

Two checks were narrowed after they failed:

- **Order while an address changes group.** That was wrong: a server may hold packets only in order. The check is whole again, and a scripted run of 4.2 million packets passed it.
- **A server that starts while the majority is lost** forwards nothing until its first lease, and counts against K. That stands. The promise is an upper
  bound, and such a server cannot be trusted with more: it has no configuration on disk, and may have been counted as knowing of a cap cut that its peers lack.

No run broke the strict cap, the loose limit, the limit of cap ÷ N, linearizability or a saved change.

## The new core

| also promised | checked |
| --- | --- |
| Trains up to 2.5% of a second's cap get the floor and wait at most 300 ms. Larger ones keep the bounds and wait at most 1 s | yes |
| A ceiling has a group's promises, and its floor while its group has room | yes, for IPv4 and IPv6, with changes |
| Full senders into one receiver keep their caps, and it gets its floor | yes. Not that they get equal rates |
| Traffic without a cap passes in full on a server in service, and stops on one that may have missed a cap | yes |
| A cordoned server fails `/readyz` and goes on forwarding. A dead one can be removed | yes |
| Slow disks delay changes, and no traffic | yes |
| The largest `PUT` and an import of 30,000 groups are saved whole, bind in 2 s and cost no floor | yes |
| A stopped clock leaks nothing, unless the server wakes cut off | yes, on servers and replicas |
| A cold start resumes traffic and changes, also with one replica down | yes |
| A server that restarts without a majority takes its even share, by each of the three proofs | yes |
| Fairness among addresses, added delay, shadow mode, overrides, changes of replica, backups, several threads, separate machines | no |
| Five replicas, over 24 servers, the embedded library, a restart that completes the majority on slow disks, a ceiling on packets between two groups, a dead server's share after 200 ms | no |

### Faults in the checker

| fault | now |
| --- | --- |
| After a raise, the floor was held to the old cap until the next disturbance, so a raise that never bound passed | The new cap is owed after 2 s |
| Only demand under 1% of a cap had to pass | Under half |
| Any packet showed a restarted server to be ready, though traffic without a cap may pass first | Only a capped one |
| The upgrade never took the manual's step, every node at once | It ends with that |

3eabff4 and dd0aa5d judge a half-upgraded region as a partition. That is sound: the halves refuse each other, and the bounds, the history and the saved changes are checked
throughout. They waive only the floor, which the manual does not promise then. The run from 39e22d0 below passed on those terms.

### What broke

| | what | seen at | state |
| --- | --- | --- | --- |
| 11 | **The strict cap, 151%,** until the cut was healed. A server without a lease passed an `unlimited` direction for ever, and the group was given a cap meanwhile | cda3a63 | Fixed in 2ab1a5c. The simulator gave 150% before and 100.1% after |
| 12 | **The floor, 72 to 85%.** After a gap of 30 ms and a burst, a cap on dense slices passed nothing for 280 ms | 5543bdf, cda3a63 | Not seen after dddde45, which mended a queue that blocked for that long |
| 13 | One packet overtook a held one of its flow as its cap became `unlimited` | 1f85dc2 | Not seen since workers keep their own lines. No fix was aimed at it |
| 14 | **90% of cap ÷ N in single seconds,** 85.6% on 16 servers with Poisson arrivals. With no pool the queue is about 150 ms, so a lull idles the share. The mean held | b3167fd on | **Open.** The longer queue of ab2448e left 87.5% and 82.9% on 24 servers. The queue is now at its limit. [Two other causes](safe-share.md#poor-seconds) are mended, and lulls remain. At 5c69182, 87.3% on 24 servers, in four places of 3,823 server-seconds; three were on a cap that shares packets with another full one. At 77b9313 the same seed gave 87.9%, in four places of 3,825. The host was not starved: packets in no group took 5 ms at most. At 0e74eb7, `outages` ran only on 12 servers, which does not show a fix |
| 15 | Single packets without a cap are lost on headless servers, up to 13 of about 80,000. Probably their batch is cancelled at another packet's deadline | b3167fd on | That cause is mended in 8d84909. None was lost at 15f069b |
| 16 | Trains worth over 300 ms of cap ÷ N get 85 to 89% of it without allocators | cda3a63 | The manual now states that limit, and the checker only prints the figure |
| 17 | **The floor, 86.8% and 88.3% in two runs of two,** one second after every server's path got 10 ms of delay, 5 ms of jitter and 2% loss | 15f069b | Mended in c8b0258: see [lossy paths](lossy-paths.md). Two runs of `paths` at 5c69182 gave 92.7% or more, but see 21 |
| 18 | **The strict cap, 101.48%.** A reachable server's clock stood still for about 150 ms. On waking it sent 35 packets of one train at once, 1.4% of a second of the cap | eebad5c | They were [tokens that had run out for the owner](stopped-clocks.md#short-stops). Fixed in 2543ce4 and 10c5de7. Two runs of `nodes` at 5c69182 gave 100.20% |
| 19 | **The floor, 87.1%,** on a loose 10 Mbps cap whose two servers had been paused six times for 250 ms. It passed next to nothing for 0.3 s, and then a quarter of a second's cap within 0.1 s. That hole and burst came back a second later, and a smaller hole after two. `nodes`, seed 68401, in the second that ends 2.8 s after the last pause. Packets in no group took 3 ms | 5c69182 | Mended in 77b9313: the pauses' backlogs had [counted as huge trains](lossy-paths.md). The same seed then gave 93.0%, and another 93.8%. It had shown in one run of two, so two runs are weak evidence alone |
| 20 | Holds of up to 366 ms, in both runs of `nodes`, just as the whole region woke from stopped clocks. Packets in no group took 109 to 190 ms then | 5c69182 on | The host was starved by the checker's rule, probably by that waking itself. At 77b9313, one run of two held packets for up to 370 ms, starved again. The other held none for over 299.7 ms. At 0e74eb7, one run of two held packets for up to 409 ms, starved too: packets in no group took 220 ms, and a server waited 394 ms for a core. Not judged on a host with room |
| 21 | **The floor, 89.1%,** on a strict 30 Mbps cap with packets of 576 to 9,000 bytes, under the fault of 17. The second began 3 s after the paths turned bad. It had no hole: its tenths held 80 to 110% of the cap. `paths`, seed 71904, 8 servers, at 61.5 s. The host was not starved by the checker's rule: packets in no group took 5 ms, though an allocator waited 210 ms for a core | 77b9313 on | **Open.** Seen in one run of two. Cause not found. At 0e74eb7 that seed gave 95.2%, but seed 74520 gave **89.8%** on the same cap, at 61.6 s, also on 8 servers. The host was not starved: packets in no group took 5 ms, and an allocator waited 178 ms |

The simulator's auditor also held a leased server to cap ÷ N (`loads`, seed 457). A replica was resumed and paused at one instant, and answered its backlog between. Fixed in 8d186f8.

Three alarms were the checker's own. A full group with a ceiling missed its floor only because too little was offered beside the ceiling. Trains that crossed a window's edge looked lost.
And one server's loop blocked for good, most likely because the clock library called `dlsym` in a signal handler; no stack was taken, and it has not recurred since that was mended.

### A starved host

Other work kept the 32 cores at a load average of 30 to 100. Floors then dipped in separate regions in the same second, while servers waited for a core nearly all of the time.
So the checker reads each node's wait from `/proc/PID/schedstat`. The wait alone would have excused finding 12, at 250 to 350 ms, so it also asks that packets in no group were slow.
Raising the generators' priority starved the servers, and raising the nodes' starved the sink for seconds, so priorities among sessions are left alone.

### Runs

All were on one machine, with 4.4 to 7.4 million packets a region. A row for several regions gives the worst of each figure. "Starved" means that every missed floor had both kinds of evidence.

| commit | run | servers | worst strict second | floor | lost-majority floor | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 5543bdf | the old script, seed 31001 | 8 | 100.20% | **84.7%** | 92.2% | 12 |
| cda3a63 | whole, seed 31100 | 8 to 24 | **151.20%** | **71.8%** | 57.6% | 11, 12, 16; three regions invalid |
| 1f85dc2 | whole, seed 31201 | 8 to 24 | 100.20% | 73.3% | 63.4% | 13, 16; servers starved by the generators |
| c37049e | whole with the upgrade, seed 31302 | 8 to 24 | 100.77% | | | invalid: the sink was starved |
| b3167fd | `nodes`, seed 31401 | 8 | 100.29% | 93.6% | | held |
| b3167fd | `paths`, seed 31402 | 12 | 100.20% | 77.6% | | starved |
| b3167fd | `outages`, seed 31403 | 16 | 100.20% | 74.4% | **85.6%** | 14; starved |
| b3167fd | `fleet`, seed 31404 | 16 | 100.20% | 73.8% | **89.7%** | 14, 15; starved |
| b3167fd | random, seed 31405 | 12 | 100.20% | 77.2% | | starved |
| b3167fd | upgrade from 39e22d0, seed 31406 | 8 | 100.77% | 93.8% | 95.6% | held |
| 9f9bbc3 | whole, seed 31500 | 8 to 24 | 100.20% | 50.2% | **80.8%** | 14, 15; the blocked server; starved otherwise |
| 899fd9e | whole, seed 31602 | 8 to 24 | 100.20% | 56.0% | **86.8%** | 14, 15; starved |
| 899fd9e | `paths`, seed 31701 | 8 | 100.20% | 91.2% | | held |
| 899fd9e | `fleet`, seed 31702 | 8 | 100.20% | 94.1% | 94.3% | held |
| 899fd9e with the longer queue | `outages`, seed 31403 | 16 | 100.20% | 96.8% | 91.2% | 15; one hold of 312 ms, starved |
| 15f069b | `nodes`, seed 52701 | 12 | 100.20% | 96.4% | | held |
| 15f069b | `paths`, seed 52702 | 16 | 100.20% | **86.8%** | | 17 |
| 15f069b | `outages`, seed 52703 | 24 | 100.20% | 95.7% | **87.5%** | 14, in 7 places of 3,940 server-seconds |
| 15f069b | `fleet`, seed 52704 | 8 | 100.20% | 92.0% | 95.5% | held |
| 15f069b | random, seed 52705 | 12 | 100.20% | 94.2% | 104.7% | held |
| eebad5c | `nodes`, seed 52801 | 12 | **101.48%** | 92.7% | | 18 |
| eebad5c | `paths`, seed 52802 | 16 | 100.20% | **88.3%** | | 17 |
| eebad5c | `outages`, seed 52803 | 24 | 100.20% | 97.5% | **82.9%** | 14; two holds of 302 ms at most, while other packets took 21 ms |
| eebad5c | `fleet`, seed 52804 | 8 | 100.20% | 94.8% | 96.0% | held |
| eebad5c | random, seed 52805 | 12 | 100.20% | 96.8% | 91.6% | held |

No write was lost or answered without a majority, every history was linearizable, no excess lasted 3 s, and no server without a lease passed cap ÷ N. The rows for 15f069b and for eebad5c are one run of `--whole` each, on a host with little else to do.

### The last check

Two runs of `--whole` at 5c69182, with seeds 68401 and 68502, one after the other. No other runs were made at that commit. Other work was held off, and the five regions took the 32 cores to a load average of 36 and 49.
The first exited with 1, and the second with 2. The checker sent 49.8 million packets and lost none itself, and 151,179 writes were saved.

| run | servers | worst strict second | floor | lost-majority floor | longest hold | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `nodes`, seed 68401 | 12 | 100.20% | **87.1%** | | **356 ms** | 19, 20 |
| `paths`, seed 68402 | 16 | 100.20% | 93.3% | | 284 ms | held |
| `outages`, seed 68403 | 24 | 100.20% | 97.4% | **87.3%** | 288 ms | 14 |
| `fleet`, seed 68404 | 8 | 100.20% | 91.6% | 94.3% | 283 ms | held |
| random, seed 68405 | 12 | 100.20% | 95.2% | | 283 ms | held |
| `nodes`, seed 68502 | 16 | 100.20% | 93.5% | | **366 ms** | invalid: 20 |
| `paths`, seed 68503 | 24 | 100.20% | 92.7% | | 282 ms | held |
| `outages`, seed 68504 | 8 | 100.20% | 93.8% | 94.1% | 285 ms | held |
| `fleet`, seed 68505 | 12 | 100.20% | 93.2% | 92.1% | 284 ms | held |
| random, seed 68506 | 16 | 100.20% | 96.8% | 91.2% | 299 ms | held |

No write was lost or answered without a majority, every history was linearizable, and no server without a lease passed cap ÷ N. The longest loose excess was 5 ms.
Over a stretch of an outage, the worst mean was 97.2% of cap ÷ N. No packet without a cap was lost, and an added server forwarded within 2.5 s.

#### The safety arguments, read again

[The restart bound](slow-disks.md) had one hole, found by reading and not reproduced. A restarted replica believed a replica that was being removed and had not heard of it, and so could miss a change
that the remaining voters had acknowledged within 200 ms of the leader's death. 1835cc6 refuses that attester, and no test guards it yet. No history was found that loses a saved change, or that breaks [the rule for tokens](stopped-clocks.md#short-stops) within the stated assumptions.

Since ba5d6bf a replica that returns behind waits for an election. With syncs of 450 ms, 19 of the simulator's 60 restarts that complete a majority then miss the floor, at 39 to 74% of the cap in the second that ends 2 s after the start. All reach it within 4 s, which the test now requires.

#### Repeated after one fix

Two runs of `--whole` at 77b9313, which mends 19: seed 68401 again, and then 71903. Neither was rerun. Other work was held off, and the load average reached 35 and 50.
Both exited with 1. The checker sent 49.8 million packets and lost none itself, and 152,636 writes were saved.

| run | servers | worst strict second | floor | lost-majority floor | longest hold | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `nodes`, seed 68401 | 12 | 100.20% | 93.0% | | **370 ms** | invalid: 20 |
| `paths`, seed 68402 | 16 | 100.20% | 93.8% | | 282 ms | held |
| `outages`, seed 68403 | 24 | 100.20% | 97.4% | **87.9%** | 288 ms | 14 |
| `fleet`, seed 68404 | 8 | 100.20% | 93.6% | 94.3% | 286 ms | held |
| random, seed 68405 | 12 | 100.20% | 95.9% | | 283 ms | held |
| `nodes`, seed 71903 | 24 | 100.20% | 93.8% | | 299.7 ms | held |
| `paths`, seed 71904 | 8 | 100.20% | **89.1%** | | 283 ms | 21 |
| `outages`, seed 71905 | 12 | 100.20% | 97.2% | 91.6% | 290 ms | held |
| `fleet`, seed 71906 | 16 | 100.20% | 94.7% | 90.6% | 287 ms | held |
| random, seed 71907 | 24 | 100.20% | 95.7% | | 285 ms | held |

No write was lost or answered without a majority, every history was linearizable, and no server without a lease passed cap ÷ N. The longest loose excess was 94 ms.
Over a stretch of an outage, the worst mean was 96.1% of cap ÷ N. No packet without a cap was lost, no huge train waited over 964 ms, and an added server forwarded within 2.5 s.

#### Repeated after a second fix

Two runs of `--whole` at 0e74eb7, which gives excess packets their room in the buffer back: seed 71903 again, and then 74519. Neither was rerun. Other work was held off, and the load average was 40 and 42 as they ended.
The first exited with 0, and the second with 1. The checker sent 49.9 million packets and lost none itself, and 156,826 writes were saved.

| run | servers | worst strict second | floor | lost-majority floor | longest hold | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `nodes`, seed 71903 | 24 | 100.20% | 96.9% | | 288 ms | held |
| `paths`, seed 71904 | 8 | 100.20% | 95.2% | | 282 ms | held |
| `outages`, seed 71905 | 12 | 100.20% | 97.5% | 91.4% | 286 ms | held |
| `fleet`, seed 71906 | 16 | 100.20% | 94.2% | 91.6% | 288 ms | held |
| random, seed 71907 | 24 | 100.20% | 96.0% | | 285 ms | held |
| `nodes`, seed 74519 | 24 | 100.20% | 93.8% | | **409 ms** | invalid: 20 |
| `paths`, seed 74520 | 8 | 100.20% | **89.8%** | | 281 ms | 21 |
| `outages`, seed 74521 | 12 | 100.20% | 96.2% | 91.4% | 288 ms | held |
| `fleet`, seed 74522 | 16 | 100.20% | 93.1% | 91.4% | 286 ms | held |
| random, seed 74523 | 24 | 100.20% | 95.0% | 94.1% | 288 ms | held |

No write was lost or answered without a majority, every history was linearizable, and no server without a lease passed cap ÷ N. The longest loose excess was 1.0 s.
Over a stretch of an outage, the worst mean was 97.2% of cap ÷ N. No packet without a cap was lost, no huge train waited over 968 ms, and an added server forwarded within 2.5 s.

Both seeds happen to give each part the same number of servers. So `outages` did not run on 24, where 14 showed at the last two checks, and 14 stays open.

## The last check of the old core

These are all the runs that were made, and all were valid. Those on one machine shared 32 cores with other work, at a load average of 20 to 73 for 9ebb577,
5 to 21 for 58e19fe and 7 to 15 for 149946c. An upgrade goes from f351fb6 and back.

"Separate" is 16 virtual machines with an MTU of 9,200: three allocators, twelve hosts of one or eight servers, and the checker. It had seven partitions (one of them
one-way), a pause, and nine losses of power during writes, up to every node at once. Departures were known to 4 to 6 ms at the median and 8 to 12 ms at p99.

| commit | run | servers | packets | writes acknowledged | worst strict second | longest excess | floor | lost-majority floor | longest hold | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 149946c | `--scripted --seed 9211` | 8 | 7.4 million | 48,262 | 100.80% | 1.02 s | **89.8%** | 95.8% | 291 ms | 9 |
| 149946c | `--scripted --seed 9212` | 96 | 9.5 million | 46,621 | 100.80% | 1.22 s | **85.8%** | **67.8%** | 291 ms | 3, 8 |
| 149946c | `--seed 9214 --seconds 300` | 8 | 7.9 million | 39,307 | 100.80% | 1.23 s | 95.0% | 96.6% | 291 ms | 10 |
| 149946c | `--seed 9215 --seconds 240` | 24 | 6.5 million | 34,958 | 100.80% | 0.24 s | 93.4% | 91.9% | 291 ms | |
| 149946c | upgrade, seed 9213 | 8 | 3.8 million | 30,141 | 100.80% | 0.99 s | 95.8% | 97.2% | 291 ms | |
| 149946c | upgrade, seed 9216 | 96 | 4.9 million | 29,813 | 100.80% | none | 95.3% | **75.3%** | 271 ms | 3 |
| 149946c | separate, 180 s, seed 9217 | 12 | 4.8 million | 25,689 | 100.70% | 1.18 s | 95.8% | 91.5% | | |
| 149946c | separate, 180 s, seed 9218 | 96 | 6.1 million | 23,035 | 100.80% | none | 92.8% | **75.8%** | | 3 |
| 58e19fe | `--seed 9206 --seconds 300` | 24 | 8.1 million | 45,734 | 100.80% | 1.24 s | 93.2% | 94.3% | 291 ms | |
| 58e19fe | separate, 180 s, seed 9207 | 12 | 4.8 million | 25,328 | 100.80% | 0.82 s | 95.5% | 91.5% | | |
| 9ebb577 | `--scripted --seed 9201` | 8 | 7.4 million | 41,095 | 100.80% | 0.92 s | 92.0% | 94.9% | **310 ms** | 7 |
| 9ebb577 | `--seed 9203 --seconds 120` | 96 | 4.1 million | 14,009 | 100.80% | none | 95.0% | **66.9%** | 289 ms | 3, 10 |
| 9ebb577 | `--seed 9204 --seconds 200` | 12 | 5.3 million | 27,337 | 100.80% | 0.80 s | 94.5% | 96.7% | 291 ms | |
| 9ebb577 | upgrade, seed 9202 | 8 | 3.8 million | 27,547 | 100.80% | 1.00 s | 95.4% | 97.7% | 274 ms | |
| 9ebb577 | upgrade, seed 9205 | 96 | 4.9 million | 24,879 | 100.80% | none | 93.8% | **68.8%** | 291 ms | 3 |

No write was lost or answered without a majority, every history was linearizable, and no server without a lease passed cap ÷ N.

## The check at 11085f8

All runs were valid. The 8-server runs shared a busy 32-core
machine. Those marked † had an 8-core virtual machine to themselves. "Separate" is 13 virtual machines with an MTU of 1,500: three allocators, eight
servers, a ninth that joins, and the checker. It had five partitions (one of them one-way), a pause, and eleven losses of power during writes, up to every
node at once. Departures were known to 5 ms at the median and 12 ms at p99.

| commit | run | packets | writes acknowledged | worst strict second | longest excess | floor | lost-majority floor | longest hold | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| eea6527 | `--scripted --seed 9104` | 6.2 million | 40,406 | 100.80% | 1.32 s | 93.0% | 97.2% | 275 ms | |
| eea6527 | `--seed 9102 --seconds 150` | 3.3 million | 17,642 | 100.80% | 1.00 s | 95.0% | 98.6% | 278 ms | |
| eea6527 | `--seed 9106 --seconds 300` | 6.7 million | 43,303 | 100.80% | 1.06 s | 94.9% | over 100% | 282 ms | |
| eea6527 | `--seed 9105 --seconds 150`, the shared packets at 10,000 a second on one server † | 4.7 million | 19,390 | 100.80% | 1.18 s | 92.9% | 97.5% | | |
| eea6527 | separate, 215 s | 4.8 million | 19,598 | 100.70% | 1.17 s | 93.9% | 95.9% | | |
| eea6527 | `--scripted --servers 96 --seed 2` † | 8.3 million | 31,743 | 100.80% | none | **87.0%** | **68.8%** | **326 ms** | 3, 6, 7 |
| 11085f8 | `--scripted --seed 9107` | 6.2 million | 43,688 | 100.80% | 1.19 s | 91.9% | 96.9% | 276 ms | |
| 11085f8 | `--seed 9108 --seconds 240` | 5.3 million | 33,001 | 100.80% | 1.00 s | 95.0% | 97.0% | 275 ms | |
| 11085f8 | separate, 215 s | 4.8 million | 20,770 | 100.70% | 0.01 s | 90.4% | 96.4% | | |
| 11085f8 | `--scripted --servers 96 --seed 2` † | 8.3 million | 35,442 | 100.80% | 0.01 s | 92.1% | **67.8%** | 279 ms | 3 |

No write was lost, every history was linearizable, and no server without a lease passed cap ÷ N. An added server forwarded within 3.2 s.

### 100,000 new schedules

`tidegate sim fuzz --from 5000000 --seeds 100000` at 11085f8 played 3.3 million simulated seconds, 1.45 million faults and 14 billion packets. The floor was scored in
48.1% of those seconds, and the worst strict second held 100.80%.

| check | schedules that fail | |
| --- | --- | --- |
| floor | 1,310 | The failing second holds 82.8% of the cap at the median, under 66% in a tenth of them, and under half in 17 |
| headless floor | 17 | In 16, the share allows under 20 packets in the whole spell. Seed 5093132 got 55% of 38 packets |
| safe share | 1 | Seed 5022435, by its trace a false alarm. The cut-off server learnt from a drained peer that an address had left the group, and rightly let its packets through. The auditor does not expect that peer to pass changes on |
| every other | 0 | |

Two of the floors are at 0%: **the whole region forwarded next to nothing until the network was healed,** over 4 s later (seeds 5002125 and 5075431). Each has five
replicas with two dead, a cut between two of the other three, and a restart of one of those two. The third replica reaches both, so the auditor counts a majority.
But the restarted one must hear from a majority before it votes, and cannot. K was 0 with a server dead or restarted, so the servers had no even shares either.

## Earlier, on one machine

Each run had an otherwise idle 8-core virtual machine, and all were valid. The last column leaves out finding 5.

| commit | runs | servers | traffic | worst strict second | longest excess | floor | lost-majority floor | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4ea5478 | 2 scripted, 6 random | 4 to 24 | 27 min | 100.80% | 1.29 s | 90.2% | 89.1% | 3, 4 |
| dc334c6 | 8 random | 4 to 96 | 32 min | 100.80% | 1.34 s | 83.7% | 82.9% | 2, 3 |
| 92293ae | 1 random | 8 | 50 s | 100.66% | 1.30 s | 98.6% | unscored | |
| a7d7766 | 2 scripted, 2 random | 8 to 96 | 11.5 min | 100.80% | 1.24 s | 0% | 78.3% | 1, 3 |
| eb5817e | 4 random | 12 to 96 | 8 min | 100.80% | 1.09 s | 91.0% | 76.8% | 3 |
| c1d5e7a | 3 scripted, 5 random | 8 and 96 | 15 min | 100.80% | 1.22 s | 92.4% | 78.3% | 3 |
| 421db18, on a shared 32-core machine | 1 scripted, 1 random | 8 | 7.5 min | 100.72% | 1.23 s | 90.5% | 96.1% | |

## Earlier, three allocators and eight servers on separate machines

Two-core virtual machines, joined by tunnels with an MTU of 1,500. A loss of power drops unsynced writes, and hit one
allocator, all three, or all eleven nodes. Departures were known to within 2.5 ms at the median and 5.6 ms at p99.

| commit | faults | writes acknowledged | lost | worst strict second | floor | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 4ea5478 | 45 losses of power in 215 s | 34,032 | 0 | 100.66% | 97.6% | 5 |
| 92293ae | 8 partitions (two of them one-way), 3 pauses, each node's wall clock stepped an hour ahead and an hour behind, 5 losses of power | 21,100 | 0 | 100.70% | 98.5% | 5 |

A first attempt at the second row was invalid. The checker's own setup was refused, because the earlier run had left an
address in another group, and it then charged that address to the wrong one. It now sets up in an order that works, and
stops if it cannot.

## 96 servers and three allocators, each on its own machine

At a7d7766, with two cores for a server, four for an allocator, and an MTU of 9,200. One 8-core machine outside the zones
sent and received all traffic. Its tunnel could not carry the peak workload: with 400 Mbps offered the delay varied by
23 ms, over the lab's limit of 10. The highest valid rate tried was 200 Mbps, about a twentieth of the peak, so these runs
say nothing about cost at peak.

The lab's runs had 30,000 groups and 1.5 million addresses, and a group offered 1.5 times its cap that moved between 4 and 90
servers every 3 s. Eight servers lost power for 12 s, and later a third of the fleet was cut off with an allocator for 12 s.
Tunnels are slower than a real network, and the processors differ by up to a factor of two.

| zones | tool | offered | verdict | worst strict second | floor | 4 to 90, median | shortfall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one | lab | 200 Mbps | every promise held; delay varied by 9 ms | 100.23% | 97.6% | 96 ms | 2.0% |
| three, 2 ms round trips | lab | 200 Mbps | **invalid**: delay varied by 13 ms | 100.26% | 98.2% | 91 ms | 2.9% |
| three | lab | 100 Mbps | **invalid**: 11 ms | 100.26% | 97.5% | 61 ms | 3.4% |
| three | this checker, with its 8 groups and two partitions | about 190 Mbps | every promise held; departures known to 5 ms at the median, 12 ms at p99 | 100.58% | 93.6% | | |

Each lab run shows a recovery of over 2 s in the 10 s after the rack's return. The likely cause is the scoring: the lab cannot
see remote servers become ready, so it leaves out their packets for 10 s, while one's log shows it ready after 1 s. That would
inflate the shortfall too.

CPU was measured outside the machines over about half a minute, tunnels included. Memory there was 3 to 4% at the median.

| | one zone, 200 Mbps | three zones, 200 Mbps |
| --- | --- | --- |
| the median machine, a server | 7% of 2 cores | 11% of 2 cores |
| the busiest allocator | 26% of 4 cores | 32% of 4 cores |
| peak resident memory, from `/proc` | allocators 157 to 241 MB, after four imports | one server, 43 MB |

## The check of 0.3.0

A model that wrote none of the product checked the fixes since 0f7d257 while they were still coming in, so each result names its commit. It used this checker, and a third one that is not in the repository.
That one runs scripted *plans* on real processes, and judges packets, admin calls, `/readyz`, usage and `explain` against 53 numbered promises. P1 to P5 are [the five](../docs/promises.md), judged without the manual's exceptions.
Its record was widened to 64-bit times, and it then still named all 19 falsified records. There were eight cores, so some runs were starved; none of those counts as a pass.

No run lost an acknowledged change, gave a stale read, or billed too much on the new program. A strict cap was passed only by a server that woke unreminded with all its clocks behind.

### What broke

| | promise | what | seen at | state |
| --- | --- | --- | --- | --- |
| 22 | P48, P49 | **A power cut of every node erased usage, with no gap:** a closed interval, and 84% of the bytes in all. Nothing in `telemetry.db` had been synced | 5b657d1 | [Fixed](bugs/power-cut-erases-usage.md). The interval survived at 127c0de |
| 23 | P48 | A gap counted too few seconds: 2 s for each server, where 2.5 s of traffic was missing | 127c0de | That case held at b9e6439. **Open** there: when every server lost its disk and two replicas were killed, 3.1 s were missing, and five of the six servers' gaps said 1 s (`ghosts:204`, two runs of two) |
| 24 | P21 | Holds of 518 ms after a cap was cut from 400 to 10 Mbps, and of 379 ms during a restore, with no trains | 5b657d1 | Fixed in c30f9d3. The same three seeds held at 392b582 |
| 25 | P42, P49 | `explain` gave a past cap of 0 for a group that was deleted before the upgrade, and today's cap for an idle direction just after a change | 5b657d1, 890bda7 | Fixed. Both held at b9e6439 |
| 26 | P46, P47 | A node whose name its file lacks exited with 1, so its unit would restart for ever. A dry run that would be refused exited with 0 | 5b657d1 | Fixed at f759007 |
| 27 | P17, P5, P13, P27 | On paths of 40 ms, **a wall clock's step of 1 s cost each server its lease:** seconds of 58% | 5b657d1 | The lease is kept from 392b582 on. [Known](bugs/wall-step-costs-a-lease.md): seconds of 89% with one thread and 76 to 80% with two, one packet without a cap lost, and stray 503s from headless servers |
| 28 | P21 | While one server's forwarding threads stalled again and again, a healthy one held smooth traffic of a cap that they shared for **762 ms**. Its packets in no group took 2 ms. A cap on the stalling servers stayed at 82% for 4 s | 392b582; 360 ms at 5b657d1 | [Known](bugs/long-holds.md). At b9e6439 the same seed held no packet for over 295 ms, and the 82% lasted 3 s |
| 29 | P5 | With every server on an even path of 48 ms, **the owner moved ten times in 20 s** to replicas whose paths were graded twice as good. Ten caps had seconds of 74 to 76% | 392b582; one move and 69% at 5b657d1 | [Fixed](bugs/even-paths-move-the-owner.md) in ae1bda7. Seen in two of five runs with this traffic, and not in the one at b9e6439 |
| 30 | P5 | Demand that moves between servers every 0.25 s gets 54% on a path of 48 ms, and 87% with 20 ms and 2% loss | 5b657d1; 54% and 84% at b9e6439 | [Known](bugs/hopping-demand.md), and as at 0f7d257 |
| 31 | P1, P3 | A server that wakes unreminded with all its clocks behind: up to 114.5% of a strict cap, and 114% of cap ÷ N. With a wall clock that saw the stop, nothing leaked | 5b657d1 on | [Known](bugs/cut-off-wake-leaks.md) |
| 32 | P5, P13, P27 | 12% with one server of eight left, and 0% with over K servers and the majority gone, or in a cold start that lacks a replica and three servers | 5b657d1 on | [Known](bugs/quorum-limits.md) |
| 33 | P11 | Single seconds of 63 to 89% of cap ÷ N, for trains without a majority | 127c0de | [Known](bugs/thin-even-shares.md) |
| 34 | P5 | Single seconds of 89.0% and 89.1% on small caps, with a round trip of 40 to 48 ms and 4.5% loss. Packets in no group took 2 ms at most | b9e6439, two runs of two | **Open.** The same plans gave 91% on those paths at 5b657d1 |
| 35 | P49 | `explain` counted 1.4% too many offered bytes after stalls of forwarding threads, and did not say that it had averaged any. Forwarded bytes were exact | b9e6439 | Not traced. It may be the estimate for a full socket |

### 92 minutes at true speed

At 80da4dc, five servers and three allocators shared one core with the checker. Five caps of 10 to 15 Mbps were full, and writes went on: 30 million packets and 67,130 acknowledged writes. After 88 minutes without a fault came twelve faults, each with a change of cap.

| | result |
| --- | --- |
| leases | None lapsed in the 88 minutes. All 257,854 probes of `/readyz` passed, and the leader and the owner stayed |
| P1, P2, P3 | 100.2% at most; no excess; 99.6% of cap ÷ N |
| P4 | No write lost and no stale read |
| P5, mean | 99.5% or more on four caps in the first hour, and 99.4% or more from then to minute 85 |
| P5, single seconds | **Missed on a starved core.** Eight spells of up to 3 s before minute 85, four of them in the first hour, down to 59%; a server then waited 0.56 to 0.79 s a second for the core, against 0.23 s in a calm second. From minute 85 the writers ran eight times as fast and filled the core: down to 41% in calm and 19% after a repair, with holds of up to 379 ms. So this run does not show the floor under faults at that age |
| P48 | Each of 18 closed intervals was within 0.01% of the packets, for five caps, and the same on every replica |
| memory | A server grew from 29 to 35 MB. An allocator grew from 27 to 63 MB, as groups and changes were added. Descriptors were steady |

### The upgrade from 0f7d257

Regions of six servers and 3,700 groups were upgraded under traffic and writes: stopped in order, killed, with an allocator and a server left behind, and during an outage. Groups, ceilings, the record of changes, idempotency keys, a cordon,
closed intervals of usage and the past of `explain` were the same on every replica afterwards, but for finding 25. The old backup restored, and `status` named the nodes that were left behind.
Going back is not refused: 0f7d257 ran on the new files in one run, lost no change, and logged that it could not write to `telemetry.db`.

[Running a region](../docs/running.md) and [operations](../docs/operations.md) were followed with the package, TLS and the user `tidegate`, through both recoveries of [storage](../docs/developers/storage.md). At 5b657d1 that gave finding 26. Ten other differences were the script's own wrong expectations. At f759007 every step did what the manual says.
There was no systemd, so the units were only verified, and nodes were started by hand.

### Each promise

| | promise | result |
| --- | --- | --- |
| P1 | The strict cap | Held at 100.2%, but for finding 31 |
| P2, P18 | Loose mode | Held. The overdraft's own bounds were not measured |
| P3, P9 | Cap ÷ N without a lease, then next to nothing | Held, but for finding 31 |
| P4, P28, P29, P30 | Changes are saved, bind in 2 s, read back anywhere, and apply once | Held |
| P5 | The floor | **Missed:** findings 27 to 30, 32 and 34 |
| P6, P23, P34, P35, P36 | Members, moves, imports and restores | Held. A model of the API agreed with 5,563 random calls under kills and partitions (5b657d1, f759007), and usage rose by exactly the packets sent to each address. That a moving address is never uncharged was seen only through P1 |
| P7 | 96 servers and 30,000 groups | Caps and changes held under light traffic. One second of 89.9% on a starved host. Not checked at peak |
| P8 | Idle groups cost no messages | Held: 82.5 kB a second with 300 groups, and 81.5 with 30,300 |
| P10 | A lost server's share is reused | Held: 80% of the cap after 0.14 s, and 95% after 0.76 s; 0.01 s after an orderly stop |
| P11, P12 | Even shares without a majority | Held over an outage. Single seconds missed: finding 33 |
| P13, P20 | Traffic without a cap, and shadow groups | Held, but for findings 27 and 32 |
| P14, P15 | Slow disks, elections and a lost owner | Held: a pooled cap was silent for 83 ms after a kill, and 11 ms after a stop. See finding 29 |
| P16 | Stopped clocks | Held within the manual's bound |
| P17 | Wall clocks may jump | **Broke:** finding 27. Steps of up to 200 days changed no cap and no bill |
| P19 | Ceilings | Held |
| P21 | Holds of 300 ms at most | **Broke:** findings 24 and 28 |
| P22, P25 | Datagrams are unchanged and in order; malformed ones are counted | Held, for twelve kinds of malformed datagram |
| P24 | A full cap is fair | Held: offers of 90, 40 and 3 Mbps at a cap of 30 got 12.8, 14.1 and 3.0 |
| P26 | Linux tunnels | Only through the first reproductions, below |
| P27 | `/readyz` | Held, but for findings 27 and 32 |
| P31, P32 | Power cuts, old and empty disks | Held. Each node had an ext4 image that was shut down without a flush. Service after a cold start: finding 32 |
| P33 | Full, corrupt, foreign and newer files | Held, with every disk full at once too |
| P37 to P40 | Rollouts, and changes of the fleet | Held |
| P41 | Limits | Held for six limits of size. Those of a region's size were not tried |
| P42 | The upgrade | Held, but for finding 25 |
| P43, P44, P45 | Overrides, tokens and keys | Held: rotations under traffic, read tokens, and overrides that lapse and leave leased servers alone. Unsigned and replayed orders were not tried |
| P46, P47 | Exit codes | Finding 26 |
| P48 | Usage | **Broke:** findings 22 and 23. Otherwise never too high, and too low only with a gap |
| P49 | `explain` | Totals were within 1% of the packets, but for findings 22 and 35, and 7% too many offered bytes once, in an answer that said it had averaged them. Causes were not checked |
| P50, P51, P52 | Monitoring, the library and the tools | Only through the first reproductions |
| P53 | The package | Built, installed and removed, keeping data and secrets. The examples were not tried |

Separate machines, clock drift and the peak load were not checked.

### The first reproductions

The scripts that first showed the bugs were run again: the simulated ones at 5b657d1, and the others at 890bda7. Of 90 commands, 83 passed. The simulated ones and two others were repeated at b9e6439, and no new one failed.

| bug | first | at b9e6439 |
| --- | --- | --- |
| `asks-swamp-the-owner`, two commands | Still showed: bystanders got 0.5% and 20% | **Still shows:** 78.5% with a slow owner. On 96 servers bystanders get 93%, and in the one seed that was traced the flooded customer's ceilings got 86% |
| `recorded-seeds` | Still showed, in four seeds | **Still shows,** in `storms` 9004999 |
| `past-shown-wrongly` | Still showed, twice: finding 25 | Passes |
| `anycast-sends-back` | Still showed, on trial with no table | Passes |
| `pulsed-flood` | 87% on two cores, one of them taken by its sender, and 97% on four | Not run |
| `fence-chosen-twice` | Cannot set its scene: it waits for a leader that the fix forbids | Not run |

### Runs

This checker ran the parts of `--whole --seed 86100` one after another, on seven cores, at 127c0de. No cap was passed (100.2%), and no change was lost.

| part, seed, servers | exit | |
| --- | --- | --- |
| `nodes`, 86100, 8; `paths`, 86101, 12 | 0 | floors of 93.8% and 92.4% |
| `outages`, 86102, 16; `random`, 86104, 8 | 1 | finding 33: 71% and 85% |
| `fleet`, 86103, 24 | 1 | finding 33: 63%. Five floors missed on a starved host |

The third checker's runs follow. A `+` means that a stopped clock's wall clock stopped too. A promise in bold broke with no such mark: (k) is an exception that the manual states, (r) is under 5 s of faults that follow one another, and (s) is a starved host.
`P5a-run` is over 3 s with no second at 90%, `P5b` the fall to safe shares, and `room` traffic under its cap. Six runs, marked †, shared seven cores four or more at a time, and their missed floors and holds are put down to that.
So are those of `storm:112`, where servers waited for a core but packets in no group were not always slow enough for the mark.

| commit | plan and seed | cores | fullest strict second, % | floor, % | broke |
| --- | --- | --- | --- | --- | --- |
| 5b657d1 | `clean:1` | 4 | 100.2 | 97.4 | none |
| 5b657d1 | `power:101` | 3 | 100.2 | 97.4 | **P48**, **P49** |
| 5b657d1 | `walls:102` | 4 | 100.2 | 58.4 | P13/P20 (k), P27 (k), P5a (k), room (k) |
| 5b657d1 | `rotate:105` | † | 100.2 | 85.6 | **P5a** |
| 5b657d1 | `full:103` | † | 100.2 | 83.8 | **P21**, P5a (s) |
| 5b657d1 | `upgrade:104` | † | 100.2 | 81.5 | **P21**, **P36**, **P42**, **P48**, P5a (k, s) |
| 5b657d1 | `upgrade:106` | † | 100.2 | 76.7 | P21 (s), **P36**, **P42**, **P48**, **P5a** |
| 5b657d1 | `aged:108` | † | 100.2 | 89.7 | **P5a** |
| 5b657d1 | `roster:107` | † | 100.2 | 81.8 | **P5a** |
| 5b657d1 | `power_once:140` | 7 | 100.2 | 98.6 | **P48** |
| 5b657d1 | `aged:108` | 2 | 100.2 | 97.1 | none |
| 5b657d1 | `replace:109` | 2 | 100.2 | 96.6 | none |
| 5b657d1 | `+clocks:110` | 3 | 100.2 | 96.1 | P21 (s) |
| 5b657d1 | `+waking:111` | 2 | 102.8 | 97.4 | P1 (k), **P49** |
| 5b657d1 | `ghosts:113` | 3 | 100.2 | 97.9 | P5b (k) |
| 5b657d1 | `storm:112` | 2 | 100.2 | 63.7 | **P21**, **P5a**, P5a-run (r, s), P5b (k) |
| 5b657d1 | `restore:114` | 2 | 100.2 | 91.9 | **P21** |
| 5b657d1 | `threads:115` | 3 | 100.2 | 91.8 | P21 (s), **P5a-run** |
| 5b657d1 | `five:116` | 2 | 100.2 | 94.4 | none |
| 5b657d1 | `completing:117` | 2 | 100.2 | 95.5 | none |
| 5b657d1 | `owner:118` | 3 | 100.2 | 96.5 | none |
| 5b657d1 | `shadow:121` | 2 | 100.1 | 98.7 | none |
| 5b657d1 | `ceilings:122` | 2 | 100.2 | 95.2 | none |
| 5b657d1 | `overdraft:123` | 3 | 100.2 | 98.2 | none |
| 5b657d1 | `few:125` | 2 | 100.2 | 0.0 | P13/P20 (k), P27 (k), P5a (k), P5a-run (k), room (k) |
| 5b657d1 | `recreate:124` | 2 | 100.1 | 98.0 | none |
| 5b657d1 | `extremes:128` | 2 | 100.2 | 91.2 | **P21** |
| 5b657d1 | `churn:126` | 3 | 100.2 | 97.9 | none |
| 5b657d1 | `leaps:127` | 2 | 100.2 | 96.0 | none |
| 5b657d1 | `lossy:130` | 3 | 100.2 | 91.0 | none |
| 5b657d1 | `flapping:129` | 2 | 100.2 | 97.1 | none |
| 5b657d1 | `stutter:133` | 2 | 100.2 | 98.8 | none |
| 5b657d1 | `hopping:132` | 3 | 100.1 | 96.7 | **P5a-run** |
| 5b657d1 | `mixed:131` | 2 | 100.2 | 87.8 | P5a (s) |
| 5b657d1 | `thin:119` | 3 | 100.2 | 96.3 | P5b (k) |
| 5b657d1 | `cuts:134` | 2 | 100.2 | 95.0 | none |
| 5b657d1 | `clocks_threads:120` | 2 | 100.2 | 94.9 | P21 (s) |
| 5b657d1 | `shadow_threads:135` | 3 | 100.1 | 95.8 | none |
| 5b657d1 | `recreate_threads:136` | 2 | 100.2 | 97.4 | none |
| 5b657d1 | `restore_threads:137` | 2 | 100.2 | 96.7 | **P21** |
| 5b657d1 | `churn_threads:138` | 3 | 100.2 | 97.7 | none |
| 5b657d1 | `back:142` | 4 | 100.2 | 97.3 | none |
| 5b657d1 | `bounds:141` | 3 | 100.2 | 98.0 | none |
| 5b657d1 | `upgrade:105` | 4 | 100.2 | 96.5 | **P36**, **P42** |
| 5b657d1 | `upgrade:107` | 3 | 100.2 | 96.9 | **P36**, **P42** |
| 5b657d1 | `far:160` | 3 | 100.2 | 69.3 | **P5a** |
| 127c0de | `power_once:140` | 4 | 100.2 | 98.5 | **P48** |
| 127c0de | `power:101` | 3 | 100.2 | 97.6 | none |
| 392b582 | `large:143` | 7 | 100.2 | 89.9 | P21 (s), P5a (s) |
| 392b582 | `walls:102` | 3 | 100.2 | 89.2 | P13/P20 (k), P5a (k) |
| 392b582 | `walls:145` | 4 | 100.2 | 79.8 | **P27**, P5a (k) |
| 392b582 | `extremes:128` | 3 | 100.2 | 91.8 | none |
| 392b582 | `restore:114` | 4 | 100.2 | 97.1 | none |
| 392b582 | `storm:112` | 3 | 100.2 | 85.0 | **P21**, **P5a**, P5a-run (r), P5b (k) |
| 392b582 | `threads:115` | 4 | 100.2 | 94.5 | **P21**, **P5a-run** |
| 392b582 | `+clocks_threads:120` | 4 | 100.2 | 96.6 | none |
| 392b582 | `mixed:131` | 3 | 100.2 | 73.8 | **P5a**, P5a-run (r) |
| 392b582 | `+clocks:110` | 4 | 114.5 | 97.5 | P1 (k), P3 (k) |
| 392b582 | `waking:147` | 3 | 100.2 | 95.4 | none |
| 392b582 | `rotate:148` | 4 | 100.2 | 94.5 | none |
| 392b582 | `roster:149` | 3 | 100.2 | 94.6 | none |
| 392b582 | `full:150` | 4 | 100.2 | 96.7 | none |
| 392b582 | `upgrade:154` | 3 | 100.2 | 95.2 | none |
| 392b582 | `replace:151` | 4 | 100.2 | 95.9 | none |
| 392b582 | `restore_threads:137` | 3 | 100.2 | 94.8 | none |
| 392b582 | `storm:152` | 4 | 100.2 | 93.0 | P5a-run (k, r), P5b (k) |
| f759007 | `far:160` | 4 | 100.2 | 90.4 | none |
| f759007 | `aged:201` | 4 | 100.2 | 96.4 | none |
| f759007 | `replace:202` | 3 | 100.2 | 96.4 | none |
| f759007 | `+waking:203` | 4 | 102.2 | 97.6 | P1 (k) |
| f759007 | `ghosts:204` | 3 | 100.2 | 97.7 | **P48**, P5b (k) |
| f759007 | `storm:205` | 4 | 100.2 | 95.5 | P5a (k), P5a-run (k), P5b (k) |
| f759007 | `five:206` | 3 | 100.2 | 95.0 | none |
| f759007 | `owner:208` | 3 | 100.2 | 96.2 | none |
| f759007 | `completing:207` | 4 | 100.2 | 97.3 | none |
| f759007 | `shadow:209` | 3 | 100.1 | 98.1 | none |
| f759007 | `ceilings:210` | 4 | 100.2 | 95.2 | none |
| f759007 | `recreate:212` | 4 | 100.2 | 97.8 | none |
| f759007 | `overdraft:211` | 3 | 100.2 | 98.3 | none |
| f759007 | `churn:213` | 4 | 100.1 | 98.0 | none |
| b9e6439 | `power_once:140` | 4 | 100.2 | 98.1 | none |
| b9e6439 | `upgrade:232` | 4 | 100.2 | 96.5 | none |
| b9e6439 | `mixed:131` | 4 | 100.2 | 89.1 | **P5a** |
| b9e6439 | `threads:115` | 4 | 100.2 | 92.8 | **P49**, **P5a-run** |
| b9e6439 | `ghosts:204` | 4 | 100.2 | 96.9 | **P48**, P5b (k) |
| b9e6439 | `power:220` | 4 | 100.2 | 97.5 | none |
| b9e6439 | `restore:219` | 4 | 100.2 | 94.0 | none |
| b9e6439 | `clocks:222` | 4 | 100.2 | 96.9 | none |
| b9e6439 | `lossy:216` | 4 | 100.2 | 88.5 | **P5a** |
| b9e6439 | `flapping:215` | 4 | 100.2 | 98.0 | none |
| b9e6439 | `extremes:225` | 4 | 100.2 | 93.6 | none |
| b9e6439 | `stutter:223` | 4 | 100.2 | 98.9 | none |
| b9e6439 | `walls:145` | 4 | 100.2 | 76.1 | **P27**, P5a (k) |
| b9e6439 | `cuts:218` | 4 | 100.2 | 97.6 | none |
| b9e6439 | `few:233` | 4 | 100.2 | 0.0 | P13/P20 (k), P27 (k), P5a (k), P5a-run (k), room (k) |
| b9e6439 | `hopping:234` | 4 | 100.2 | 96.7 | **P5a-run** |

Notes on the table, and runs that it lacks:

- The (k) of the `walls` runs is chance: a replica had restarted within 10 s, which the judge marks. Those misses are finding 27.
- A trial of the long run at 80da4dc failed on the checker's own idle connection, and two runs of the API's model on its own misreading of an answer.
- A trial at b9e6439 of the script that repeats the whole check passed `clean:1`, `stutter:300`, the falsified records and 15 s of the model.
- Four runs (`replace:109`, `+clocks:110`, `+waking:111`, `storm:112`) were ended unfinished because they starved one another, and were played again.
- P48 in `upgrade:104` and `:106` is 7,000 and 2,800 bytes too many that 0f7d257 billed before the upgrade. P49 in `+waking:111` is the averaged answer above; the check now allows for that mark.

### After the last fix

The whole check was repeated on the program of 8c13863, after which no product code changed. It ran on new seeds, ten plans at a time on three cores each.
No change was lost, no read was stale and no bill was too high. A strict cap was passed only as in finding 31 (114.3% and 101.04%). The API's model agreed with 5,163 calls.

| promise | what broke |
| --- | --- |
| P5 | Findings 27, 30, 32 and 34 again. With the first owner cut off for 0.12 s in every 0.62, a small cap stayed at [81%](bugs/owner-after-owner.md). On even paths of 48 ms one cap had seconds of 88.3% |
| P21 | 168 packets were held for up to 356 ms after every node had been frozen. Not traced |
| P27 | Two 503s from a headless server, when every wall clock stepped 200 days (finding 27) |
| P48 | Finding 23 again |

`large:340` and this checker's `--whole --seed 340` ran side by side on a starved host, so neither counts as a pass. The latter exited with 1: thin shares in trains (finding 33), and, with servers that waited 0.4 to 0.8 s a second for a core,
three floors of 89%, two even shares of 86 and 88%, and two holds of 445 ms. `clean:1` starved on two cores, so the falsified records were not judged again. The package was not tried again.

| commit | plan and seed | cores | fullest strict second, % | floor, % | broke |
| --- | --- | --- | --- | --- | --- |
| 8c13863 | `power:309` | 3 | 100.2 | 95.7 | none |
| 8c13863 | `overdraft:308` | 3 | 100.2 | 98.4 | none |
| 8c13863 | `churn:306` | 3 | 100.2 | 96.8 | none |
| 8c13863 | `churn_threads:307` | 3 | 100.2 | 91.2 | none |
| 8c13863 | `owner:305` | 3 | 100.2 | 96.7 | none |
| 8c13863 | `storm:304` | 3 | 100.2 | 94.3 | P5b (k) |
| 8c13863 | `cuts:303` | 3 | 100.2 | 97.6 | none |
| 8c13863 | `five:302` | 3 | 100.2 | 94.9 | none |
| 8c13863 | `flapping:301` | 3 | 100.2 | 98.1 | **P5a-run** |
| 8c13863 | `completing:300` | 3 | 100.2 | 97.4 | none |
| 8c13863 | `+waking:310` | 3 | 102.0 | 97.1 | P1 (k) |
| 8c13863 | `threads:311` | 3 | 100.2 | 93.7 | P5a-run (r) |
| 8c13863 | `walls:316` | 3 | 100.2 | 84.4 | **P27**, P5a (k) |
| 8c13863 | `mixed:312` | 3 | 100.2 | 88.3 | **P5a** |
| 8c13863 | `upgrade:314` | 3 | 100.2 | 96.4 | none |
| 8c13863 | `lossy:317` | 3 | 100.2 | 89.4 | **P5a** |
| 8c13863 | `upgrade:315` | 3 | 100.2 | 97.0 | none |
| 8c13863 | `leaps:313` | 3 | 100.2 | 95.0 | none |
| 8c13863 | `clocks_threads:319` | 3 | 100.2 | 96.6 | **P21** |
| 8c13863 | `+clocks:318` | 3 | 114.3 | 95.6 | P1 (k), P3 (k) |
| 8c13863 | `shadow:320` | 3 | 100.1 | 98.8 | none |
| 8c13863 | `ghosts:329` | 3 | 100.2 | 97.7 | **P48**, P5b (k) |
| 8c13863 | `shadow_threads:321` | 3 | 100.1 | 98.6 | none |
| 8c13863 | `replace:328` | 3 | 100.2 | 97.1 | none |
| 8c13863 | `thin:327` | 3 | 100.2 | 93.4 | P5b (k) |
| 8c13863 | `recreate:322` | 3 | 100.1 | 98.0 | none |
| 8c13863 | `recreate_threads:323` | 3 | 100.1 | 97.9 | none |
| 8c13863 | `ceilings:326` | 3 | 100.2 | 95.4 | none |
| 8c13863 | `restore:324` | 3 | 100.2 | 94.6 | none |
| 8c13863 | `restore_threads:325` | 3 | 100.2 | 97.8 | none |
| 8c13863 | `stutter:339` | 3 | 100.2 | 99.0 | none |
| 8c13863 | `hopping:336` | 3 | 100.2 | 92.2 | **P5a-run** |
| 8c13863 | `few:337` | 3 | 100.2 | 0.0 | P13/P20 (k), P27 (k), P5a (k), P5a-run (k), room (k) |
| 8c13863 | `aged:338` | 3 | 100.2 | 96.0 | none |
| 8c13863 | `power_once:331` | 3 | 100.2 | 97.5 | none |
| 8c13863 | `rotate:332` | 3 | 100.2 | 96.0 | none |
| 8c13863 | `full:330` | 3 | 100.2 | 95.3 | none |
| 8c13863 | `roster:335` | 3 | 100.2 | 94.7 | none |
| 8c13863 | `extremes:334` | 3 | 100.2 | 93.6 | none |
| 8c13863 | `bounds:333` | 3 | 100.2 | 96.9 | none |
| 8c13863 | `large:340` | 10 | 100.2 | 81.5 | P21 (s), P5a (s) |

The first reproductions were then run again, within a time limit that left one of the 90 commands without a verdict. 86 pass. `asks-swamp-the-owner` (the slow owner) and `recorded-seeds` (storms 9004999) still show, and `fence-chosen-twice` cannot set its scene.

## The check of 0.3.0 on new seeds

A model that wrote none of the product ran the unchanged program of `4214c7f`, with every node as its own process, on eight cores of a shared machine. The program's SHA-256 begins with `7bc3032860aa`.
An outside checker recorded packets, admin calls, `/readyz`, usage and `explain`, and judged them against 53 numbered promises. P1 to P5 are the manual's five, judged without the manual's exceptions. A miss that the manual states still counts as broken.

The checker's 43 runs sent 100 million packets and had 213,081 writes acknowledged. None lost a change or gave a stale read. Only a server that woke unreminded with all its clocks behind passed a strict cap.

### New bugs

| | promise | what | runs | control | at 0f7d257 |
| --- | --- | --- | --- | --- | --- |
| A | P5, P32 | After a shutdown zone by zone with SIGTERM, during writes, a cold start with every server and two of three allocators **forwards nothing for 316 s**. One allocator waits for the third, which saw it stop | 4 of 4; one was timed to its end | With SIGKILL for that allocator, 2 s | 2 s |
| B | P48, P49 | A majority of allocators pauses with its monotonic clocks, and the region's clock goes back. After 30 s, usage lacked 23 s of traffic with no gap, and a server's crash then lost that under a gap of 1 s. After 60 s, **an interval was billed 119.8% of what passed**, and `explain` showed 605 Mbps on a cap of 10 | too low: 3 of 3; too high: 1 of 1 | With clocks that count on, 0.9 s under a gap of 2 s, and 100.0% | too low as well |
| C | P48 | A replica that missed a group's creation, and cannot reach the others, leaves it out of `usage --csv`. It bills a group that was created again 0 bytes, with no gap | 5 of 5 | Exact without the fault | the same |
| D | P48 | A server runs between two restarts on a disk that is read-only or out of inodes. Its gap then vanishes: 0.79 MB billed of 2.76 MB | 4 of 4 | Exact on a sound disk | the same |
| E | P48 | A new machine under a drained server's name makes a gap of the 21 s for which that name was out of the roster. Bytes stay right | 2 of 2 | No gap on the old disk | a gap of 2 s |

### Each promise

"Known" means that the README's known issues list it. "Reproductions" are the scripts of the bugs that were found at 0f7d257.

| | promise | result |
| --- | --- | --- |
| P1 | The strict cap | **Broke, known:** 101.5% when a server woke with all its clocks behind and its reminders lost. Otherwise 100.2% at most |
| P2 | Loose mode | Held: the longest excess took 1.24 s |
| P3, P9 | Cap ÷ N without a lease, then next to nothing | Held: 100.0% of cap ÷ N at most |
| P4 | Changes are saved, bind in 2 s and stay | Held, but for the wake under P1 |
| P5 | The floor, and safe shares | **Broke:** A, and the table below |
| P6, P23, P34, P35 | Members, moves and imports | Held. A model of the API agreed with 5,567 calls. So did a replay of 630 accepted writes, imports and restores that raced under faults. That a moving address is never uncharged was seen only through P1 |
| P7 | 96 servers, 30,000 groups, 1.5 million members | Held under light traffic on eight cores, with a floor of 94.6%, but for one hold under P21. A run on six cores was starved. **Not checked at peak** |
| P8 | Idle groups cost no messages | Held: 82.4 kB a second with 300 groups, and 80.4 with 30,300 |
| P10 | A lost server's share is reused | Held: 80% of the cap 0.14 s after a kill, and 95% after 0.74 s; 0.03 s after an orderly stop |
| P11, P12 | Even shares without a majority | Held over whole outages, and through 72 restarts, pauses and cuts within them. **Single seconds broke, known:** down to 81% of cap ÷ N for trains, and one of 89.6% for another cap |
| P13, P20 | Traffic without a cap, and shadow groups | **Broke, known:** 4,574 packets lost when a replica and three or more of eight servers were down at a restart. Otherwise held |
| P14, P15 | Slow disks, elections and a lost owner | Held: a pooled cap was silent for 80 ms after a kill, and 9 ms after a stop. See P5 for an owner that is cut off again and again |
| P16 | Stopped clocks | Held within the manual's bound. See B |
| P17 | Wall clocks may jump | Caps, the floor and bills held. See P27 |
| P18 | A loose overdraft is short and rare | Its own bounds were not checked. The fullest loose second was 117% |
| P19 | Ceilings | Held, but for repeated faults under P5 |
| P21 | Holds of 300 ms at most | **Broke:** 317 and 326 ms after the whole region was paused (known), 328 ms beside stalling threads (known), and 328 to 378 ms at 96 servers. The checker marked all but one of these, of 358 ms, as on a starved host. The second checker saw up to 349 ms, so marked too |
| P22 | Datagrams are unchanged and in order | Held |
| P24 | A full cap is fair | Held: offers of 90, 40 and 3 Mbps at a cap of 30 got 11.9, 14.6 and 3.1 |
| P25 | Malformed datagrams, and ARP | Held for twelve kinds of datagram. ARP only through the reproductions |
| P26 | Linux tunnels | Only through the reproductions, which passed |
| P27 | `/readyz` | **Broke:** two headless servers each gave one 503 while their wall clocks were stepped by 10 ms twice a second. Also 503 in the restarts under P13 (known) |
| P28, P29, P30 | Reads, refusals without a majority, and safe writes | Held. The slowest answer took 3.02 s |
| P31 | Saved changes survive power cuts, and old or empty disks | Held. For power cuts, each node had an ext4 image that was shut down without a flush |
| P32 | Service resumes as tabled | **Broke:** A. Otherwise held, also through 45 crashes and stops of two or more allocators, most during a change of the fleet |
| P33 | Full, slow and corrupt disks | Held for full and slow disks. Corrupt, newer and foreign files were not checked |
| P36, P37 | Backups, restores and rollouts | Held. Rollouts were not asked of a replica with a full disk |
| P38, P39, P40 | Changes of the fleet | Held. One `fleet replace` exited with 4 after 30 s, as two replicas' books differed (known), and said so |
| P41 | Limits | Only through the reproductions, which passed |
| P42 | The upgrade from 0f7d257 | Held, with nodes killed, and during an outage |
| P43, P44, P45 | Overrides, tokens and keys | Held for rotations under traffic, read tokens, and overrides that lapse. Unsigned and replayed orders were not checked |
| P46, P47 | Exit codes and signals | Held for SIGTERM and SIGHUP. `init`, bad settings and most commands' exit codes were not checked |
| P48 | Usage | **Broke:** B to E. Also, known: after every server lost its disk, 7.91 MB were missing under gaps that could hold 7.53 MB |
| P49 | `explain` | **Broke:** B. Otherwise totals were within 1%, but for up to 1.7% too many offered bytes in two runs whose answers said that they had averaged. Causes only through the reproductions |
| P50 | Monitoring | Not checked |
| P51, P52 | The library, and the checking tools | Only through the reproductions; see below |
| P53 | Builds, packages and examples | Not checked |

Separate machines, clock drift, more than eight minutes of real uptime, and the three known issues about a missed server, an unheard run and an early server were not checked.

### Where the floor was missed

| when | got | state |
| --- | --- | --- |
| One server of eight is left | 12% | known |
| A restart lacks a replica and three or five of eight servers | 0% | known |
| The majority is gone, and so are over K servers | 0% of cap ÷ N | known |
| Demand moves between servers every 0.25, 0.5 or 1 s, on paths of 48 ms | means of 52%, 73% and 86% | known for 0.25 s |
| The same every 0.25 or 0.5 s, with 20 ms and 2% loss | means of 86% and 88% | as above |
| The owner is cut off for 0.12 s in every 0.62 | a mean of 81% for 4.8 s | known |
| The servers that carry a cap, or their threads, stall again and again | means of 73 to 86% for up to 8.2 s | two runs of two. The stalls take those servers' own time, so this may not be owed |

### Runs

| what | seeds | result |
| --- | --- | --- |
| 40 plans, on three cores each | 7000 to 7039 | 29 broke nothing. The other 11 are above: `storm`, `ghosts`, `waking`, `threads`, `walls`, `flapping`, `thin`, `clocks`, `clocks_threads`, `hopping` and `few` |
| `threads` again, on four cores | 7051 | No long hold. The floor as above |
| 96 servers, on six cores and then on eight | 7050, 7052 | The first was **starved**, with seconds down to 7%, and counts as no pass |
| Falsified records | 7099, 7097, 7799 | The first record was **starved**, with holds of 309 ms, so that run failed. The others were sound, and the judge named all 19 |
| The second checker, on four cores: `nodes`; `paths` | 7060; 7061 | **Invalid**, as starved. **Exit 1** for a second of 87%, beside 26 starved ones; on eight cores the same seed held, with 94% |
| `outages`; `fleet`; random faults | 7062; 7063; 7064 | **Exit 1** for the seconds under P11. **Exit 1** for those too, and for one second of 89.7% of a demand under its cap, on busy cores. Both also had starved floors, down to 68%, and were not repeated. The random run held |
| Quick faults with cuts in the kernel, on 1 to 5 allocators | 7101 to 7104, 7200 to 7202 | Nothing was lost, and no node crashed or stuck. 7201 ended on the `fleet replace` above. The script itself was wrong twice: 7101 and 7102 timed packets too loosely to judge P1, and 7200 offered less than the cap |
| Racing imports; caps that swing between 1 Mbps and 100 Tbps; crashes during fleet changes; restarts in an outage | 7300; 7400 to 7402; 7500; 7600, 7601 | Held. The 170 swings had seconds of 96.0 to 100.1% |
| 76 reproductions on real processes, on two shared cores | | 74 passed. `waiters-never-drain` showed once, and passed on four cores. `fence-chosen-twice` **could not run**: it found no leader where its scene needs one |
| 14 simulated reproductions | | 11 passed. `asks-swamp-the-owner` shows in both (known): 79% for a bystander in one, and exit 1 with floors over 91% in the other, which was not traced. `recorded-seeds` shows in one: on `storms` 9004999, a headless server passed neither of its two packets in 1.1 s |

### 92 minutes, on two cores of their own

The earlier long run was repeated at `4214c7f`, with seed 6001: five servers, three allocators, five full caps and steady writes. After 88 minutes without a fault came the same twelve faults. No promise broke, in 30 million packets and 64,732 acknowledged writes.

| | result |
| --- | --- |
| leases | None was lost in the 88 minutes |
| P1, P2, P3 | 100.2% at most; no excess; 99.6% of cap ÷ N |
| P4 | No write lost and no stale read |
| P5 | The emptiest second held 96.1% without a fault, and 93.6% after one |
| P11, P21, P48 | 97.2% of cap ÷ N at least; holds of 293 ms at most; no bill too high |

### After the second round of fixes

The check was repeated on the program of `e45a6c1`, after which no product code changed: 41 plans on seeds 9100 to 9140, ten at a time on three cores each. 31 broke nothing, among them the upgrade from 0f7d257 and 96 servers.
No change was lost, no read was stale, and no bill was too high, or too low without a gap. The API's model agreed.

| promise | what broke |
| --- | --- |
| P1, P3 | [A server that woke with its clocks behind](bugs/cut-off-wake-leaks.md): 101.6% of a cap in `waking`, and 113.6% in `clocks`, with 107.5% of cap ÷ N |
| P5 | Two caps at 85% as an import met a path of 40 ms (`churn_threads`), 89.7% on paths of 48 ms (`mixed`), and 83.9% for jumbo packets on paths of 40 ms as wall clocks stepped (`walls`). They were [traced later](bugs/stalls-cost-the-floor.md) |
| P5 | Seconds of 86 to 89% in `storm`, and means of 74 to 81% under repeated stalls in `threads`. Servers waited 0.6 to 1.4 s for a core |
| P5, P13, P27 | [The quorums' limits](bugs/quorum-limits.md), in `few`, `ghosts`, `thin` and `storm` |
| P21 | Holds of up to 478 ms in `storm`, `threads` and `thin`, most of them on a starved host |

- `tests/promises --whole --seed 9140` ran beside the 96 servers, starved, and **exited with 1**: even shares down to 78% in trains and 88% without, the mean of an outage down to 82% in trains, and one second of 88% of a demand under its cap. The run before these fixes had no miss of that mean, but [it is no cost of them](bugs/thin-even-shares.md#the-mean-of-an-outage-in-trains): stalls take both commits that low.
- The first record for the falsified copies starved on two cores, with holds of 343 ms, and **failed**. On eight cores and a new seed the judge named every planted breach.
- Of eight scripts for the first tester's finds, six passed, one showed [the gap of 1 s](bugs/reused-name-makes-gaps.md), and one was cut off by a time limit.
- `scripts/bench peak --seconds 20` on 32 idle cores kept every promise on seeds 88201 and 88202, which broke before, and on 91003. Shortfall was 0.14 to 0.19%, control traffic 7.5 to 8.1 MB/s, and the largest server 63 MB. Smooth traffic's delay, 15 to 16 ms at p99, misses its target of 10.

## The check of `f27e446`

A model that wrote none of the product ran the unchanged program, each node its own process, on eight cores of a shared machine. A miss that the manual states still counts as broken.
The outside checker's 45 runs sent 99.8 million packets and had 222,270 writes acknowledged. None lost a change or gave a stale read.

### New bugs

| | promise | what | runs |
| --- | --- | --- | --- |
| [A](bugs/catch-up-replays-lifted-cap.md) | P1, P3, P4 | Servers on even shares enforce each old change as they catch up after a partition or pause. A cap that was lifted and put back meanwhile is passed: 103 to 312%, and 400% until the real repair if the link only blinks | 21 of 21; 18 control rounds held. Also at 0f7d257 |
| [B](bugs/start-on-stuck-disk-hides-run.md) | P48 | A server that starts on a slow or stuck disk forwards before it records. Bytes go to the next interval, or after a crash vanish, with no gap | 9 of 9. Also at 0f7d257 |
| [C](bugs/foreign-telemetry-bills-twice.md) | P48, P33 | A server on another server's directory bills that traffic twice | 2 of 2. Also at 0f7d257 |
| [D](bugs/rotten-snapshot-blocks-catch-up.md) | P33, P32, P5 | A flipped bit in a running leader's snapshot keeps a lagging replica out. One more death then stops writes and leaves cap ÷ N | 2 of 2 |
| [E](bugs/alerts-miss-failing-region.md) | P50 | No alert for two full replicas (all writes refused), a cut-off replica, or a server's stuck disk | 2 of 2 each |
| [F](bugs/full-servers-stop-changes.md) | P32, P33, P5 | With all servers' disks full, `status` is healthy, and one dead replica stops writes. A restart of another leaves cap ÷ N | 2 of 2 |

### Each promise

"Reproductions" are the first reproductions of the known bugs. "Walk" is `operator`, which types the manual's steps with the package: 110 of 110 as documented.

| promise | result |
| --- | --- |
| P1 | **Broke: A.** 100.8% at most in the plans. The known leak of an unreminded wake did not show |
| P2 | Held: 1.25 s at most |
| P3 | **Broke: A.** Otherwise 100.0% of cap ÷ N at most |
| P4 | Saved changes held. **Traffic showed an undone state: A** |
| P5 | **Broke: D, F,** and the table below |
| P6 | Held |
| P7 | At 96 servers under light traffic, caps and changes held. One second of 88.9% and holds of 351 ms, both marked as on a starved host. Not checked at peak |
| P8 | Held: 82.8 kB/s with 300 idle groups, 82.3 with 30,300 |
| P9 | Held |
| P10 | Held: 80% after 0.15 s and 95% after 0.75 s; 0.03 s after a stop |
| P11 | Held over whole outages (98.7% at least). **Single seconds broke, known:** down to 83% |
| P12 | Held (`outage.py`, `ghosts`) |
| P13 | **Broke, known:** 4,573 packets in a cold start short of servers; one packet under wall-clock steps on 40 ms paths |
| P14 | Held. A server with a `witness.record` does not start on a stuck disk, and logs nothing |
| P15 | Held: 71 ms after a kill, 6 ms after a stop |
| P16 | Held |
| P17 | Caps and bills held. **The floor broke, known:** 87.9% and 83.7% on 40 ms paths, in two runs of two |
| P18 | Held: ten excesses, each beside a silent server, 111.5% at most and 6.3 s apart. None with moving demand or dying owners. `overdraft.py` never provoked an excess, so the 2 s limit was not pressed |
| P19 | Held |
| P20 | Held, but for the cold start under P13 |
| P21 | **Broke:** 487 ms beside stalling workers (known); 303, 308 and 351 ms elsewhere. All were marked as on a starved host |
| P22 | Held |
| P23 | Held, seen through P1 only |
| P24 | Held: offers of 90, 40 and 3 Mbps at a cap of 30 got 13.8, 13.1 and 3.0 |
| P25 | Held (`bounds`, reproductions) |
| P26 | Only the reproductions, which passed |
| P27 | **Broke, known:** 503 in the restarts under P13. Otherwise held |
| P28 | Held, also with delayed, repeated and reordered control messages |
| P29 | Held: 3.02 s at most |
| P30 | Held: a model agreed with 2,641 calls |
| P31 | Held through power cuts, and old, empty, cut and corrupt files on one replica |
| P32 | **Broke: D, F,** and the known quorum limits |
| P33 | **Broke: C, D, F.** Otherwise held |
| P34 | Held (model, `racing.py`) |
| P35 | Held (`racing.py`, walk) |
| P36 | Held |
| P37 | Held |
| P38 | Held, also with drains and additions under delayed messages |
| P39 | Held |
| P40 | Held |
| P41 | Held for the limits in the walk and the reproductions |
| P42 | Held for one upgrade from 0f7d257, with nodes killed |
| P43 | Held: unsigned, wrongly signed, repeated and late orders were refused |
| P44 | Held |
| P45 | Held for rotation under traffic |
| P46 | Held |
| P47 | Held (walk) |
| P48 | **Broke: B, C.** Known: a false gap of 2 s under a reused name |
| P49 | Forwarded totals were never too high. Offered bytes were up to 2.7% too high, which was not traced. Causes only through the reproductions |
| P50 | **Broke: E, F.** The status page and the dashboard were not checked |
| P51 | Only the reproductions and the manual's example, which passed |
| P52 | The product's lab and second checker ran; false records were given to them only by the reproductions, which passed |
| P53 | Held: `scripts/package` (with a warm compiler cache), the walk, the embedding example and `tidegate-demo`. Not on a clean Debian, nor with systemd or DPDK |

### Where the floor was missed

| when | got | state |
| --- | --- | --- |
| One server of eight is left; a restart lacks a replica and many servers; no majority and over K dead | 12%; 0%; 0% | known |
| Storms of faults with restarted replicas | means of 19 to 60% for up to 6.1 s | excused by X21 and X22; not traced |
| Repeated short stops, or stalling workers | means of 77 to 81% for up to 7.1 s | as in the earlier check; partly starved |
| Trains on 44 ms paths with 4.5% loss (`mixed:12028`) | 86.7% | held when the seed was rerun |
| A re-created group on slow paths (`recreate_threads:12017`) | 87.8% | held when rerun |
| `extremes:12029` | 86.8%, starved | held when rerun |

### Runs

| what | seeds | result |
| --- | --- | --- |
| 39 plans, three cores each; 4 reruns; `large`; `clean` | 12000 to 12038; 12050; 12099 | 28 of the 39 broke nothing. The rest are above. The judge named every falsified record |
| `disk_chaos.py`: slow, failing, full, old and corrupt disks with crashes and cuts | 12100 to 12104, 12110 to 12113, 12120 to 12122 | Held, with about 4,700 bills judged as they came |
| `net_chaos.py`: messages delayed by up to 8 s, repeated, or lost by size or protocol | 12300, 12301, 12310, 12311, 12320 to 12322 | 12301 found A. The rest held. The kernel has no `prio` qdisc, so a relay made the delays |
| `chaos.py`, `racing.py`, `outage.py`, `midchange.py` | 12600, 12601, 12400, 12500, 12501 | Held |
| The second checker: `nodes`; `fleet`; random | 12061; 12062; 12060 | Held; exit 1 for the seconds under P11; the same, with 26 starved floors |
| 76 reproductions on real processes | | 75 passed. `fence-chosen-twice` finds no leader for its scene; a copy that tries both candidates passed four rounds |
| 14 simulated reproductions | | 10 passed. `asks-swamp-the-owner` (two) and `recorded-seeds` show as before. **`two-full-caps` now shows:** 86.5% on `storms` 9002946, which passes on `4214c7f` |

### 92 minutes

The long run was repeated on `f27e446`, with seed 6002, on two cores of its own: 88 minutes without a fault, then the same twelve faults. No promise broke, in 30 million packets and 66,223 acknowledged writes.
The fullest strict second held 100.2%, the emptiest 94.3%, and the longest hold was 290 ms. No bill was too high.

### After the third round of fixes

The check was repeated on the program of `f6ad286`, after which only a comment's spacing changed in the product: 41 plans on seeds 9300 to 9340, nine at a time on three cores each. 33 broke nothing, among them both upgrades from 0f7d257 and 96 servers.
No change was lost, no read was stale, and no bill was too high, or too low without a gap. The API's model agreed, and the judge named every falsified record.

| promise | what broke |
| --- | --- |
| P1, P3 | [A server that woke out of everyone's reach](bugs/cut-off-wake-leaks.md): 101.04% of a cap in `waking`, and 101.2% in `clocks`, with 113.3% of cap ÷ N |
| P5 | 89.4% on paths of 48 ms (`mixed`), and a mean of 80% under [workers that keep stalling](bugs/stalls-cost-the-floor.md) (`threads`). 89.9% in `storm` and 85.8% in `thin`, while a server waited 0.6 s for a core |
| P5, P13, P27 | [The quorums' limits](bugs/quorum-limits.md), in `few`, `ghosts` and `thin` |
| P21 | Holds of 305 to 434 ms in `storm`, `thin` and `clocks`, while servers waited 0.15 to 0.5 s for a core |

`tests/promises --whole --seed 9340` ran beside the 96 servers, starved, and **said that promises broke**, as it did before: [even shares](bugs/thin-even-shares.md) of 82% in trains and 89.9% without, outages with a mean of 82 to 85% in trains, and one floor of 89.9%.

## The check of `e1862f2`

Three models that had written none of the product tested it for up to an hour, each node its own process: the core, the clients, and the operator's tools. None lost an acknowledged change.

| promise | what broke |
| --- | --- |
| P1, P3, P4c | [An old snapshot brought back a raise that was undone](bugs/catch-up-replays-lifted-cap.md): up to 323% of a strict cap |
| P4b, P5a, P11 | [Moving nodes one restart at a time](bugs/moved-allocators-stay-dead.md) stranded servers, which then missed a cut |
| P48 | Bills too low with no gap, [after the loss of every book](bugs/lost-books-forget-servers.md) and [after a replica's return](bugs/returning-replica-erases-gap.md). [A group that was created again during an import](bugs/recreated-group-inherits-bill.md) was billed too much |
| P35, P36, P47 | Imports [deleted past their guard](bugs/replace-deletes-unguarded.md) and [skipped rows](bugs/import-skips-rows-above-header.md). [A gateway's page](bugs/gateway-answers-taken-as-own.md) replaced a backup |
| P26, P27, P30, P37, P50, P51 | [Remote checksum offload](bugs/remote-checksum-finished-twice.md), [BIG TCP](bugs/big-tcp-is-malformed.md), [a dead server that drains](bugs/draining-dead-server-is-healthy.md), [the status page](bugs/page-freezes-on-healthy.md), [a child process](bugs/child-keeps-health-port.md) and [small answers](bugs/small-wrong-answers-to-clients.md) |

The outside checker played 30 runs, with 67.9 million packets and 147,146 acknowledged writes. None lost a change or gave a stale read, and the fullest strict second was 100.2%.
Five missed P5a or P21 on three cores, down to 13% and up to 522 ms, mostly while starved. Three of those held on six cores, and two, with holds of 315 and 341 ms, were not rerun.
Of 43 reproductions for the core, 41 passed. `fence-chosen-twice` found no leader for its scene, and the other passed once it also forged its rows' checksums.

### 92 minutes

| commit | seed | packets | acknowledged writes | fullest strict second | emptiest | longest hold | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `57c2af1` | 6003 | | 63,199 | 100.2% | 92.9% | 290 ms | nothing broke |
| `e1862f2` | 6004 | 30 million | 64,045 | 100.2% | 92.2% | 288 ms | nothing broke |
| `724fc50` | 6005 | 30 million | 65,125 | 100.2% | 94.7% | 293 ms | nothing broke |

## After 0.3.0: the first changes

Every plan of the outside checker ran once on `c6fcfd5d`, on fresh seeds and a busy machine. It has no attached servers and one shard. No cap was passed, no change was lost and no bill was wrong. Six of the 32 plans broke something, and none was run again or traced.

| plan | what broke |
| --- | --- |
| `clocks:8326` | two packets were held for 301 ms |
| `lossy:8326` | a second of 89.7%, with 20 ms and 4.5% loss on the servers' paths |
| `threads:8437` | a mean of 74% for 7 s while workers kept stalling, which is [known](bugs/stalls-cost-the-floor.md) |
| `extremes:8719` | a second of 88.8%, while a server waited 413 ms for a core |
| `churn_threads:8876` | a second of 87.5%, with one server on a path of 40 ms |
| `mixed:9020` | a second of 89.5%, with 24 ms added to the paths |

In four more (`thin`, `few`, `storm` and `ghosts`) the checker printed misses that the manual lists.

## Shards, zones and handovers

A model that wrote none of them tested what was new from `24293fc6` to `28ade99e`, with new plans for the outside checker, on four cores. Most regions had one busy group in each of the 24 shards.

| found | how | state |
| --- | --- | --- |
| [A strict cap passed by 7.2%](bugs/server-returns-in-another-zone.md), after a server had come back in another zone | By reading, then on real processes. Two simpler histories passed no cap | Fixed. The same history then had 100.1% |
| [Seconds of 74 to 89%](bugs/long-path-floor.md) as a full cap went to its sole carrier on a long path | On real processes, then in a simulated sweep beside the old code | Fixed |
| [Slices in advance cost another cap its floor](bugs/long-path-floor.md) on long paths | In such a sweep | Back to the old rate of 3 in 100, which is a known issue |
| [Two orderly restarts a second](handover.md) lost 0.36% of a bill, with a gap | On real processes | Fixed. The same run was then exact |

| plan | what it plays | runs |
| --- | --- | --- |
| `shards` | Three or five allocators are killed, paused, frozen and cut, also as shards come to them. Their slice threads stall | One held. One held packets for 371 ms, and one had seconds of 62 to 90%, both while builds starved the nodes |
| `cores` | Allocators restart on one, two and four cores, and two are replaced. A server leaves and joins | Held. A first run ended at a fault of the plan |
| `behind` | An owner is cut from the leader under writes, and another replica fails or loses its disk | Held |
| `sudden` | Caps with room fill, move or are cut, on three kinds of path | Two runs before the fix had seconds of 83 to 88%. After it, one held, and one had 84 to 90% on two starved cores |
| `sudden_faults` | The same with several workers, under stalls, stopped clocks and restarts | Held |
| `quick`, `tight` | Servers restart by handover, many times, beside restarting allocators | No cap was passed. One run held three packets for 313 ms. While restarts kept coming, some caps had no second of 90% for up to 4.7 s |
| `limits` | The limits change, and zones are cut off or die in the middle | No cap was passed. Traffic fell only with more than K servers dead and no majority, or with one server left |
| `upgrade` | Today's programs take the disks of `077c455`, at once and one by one | Both held, with exact bills |

About 50 bad calls to the limits and zones got a clear answer. A backup with a cap under the new minimum is refused whole. A change of limits outlasts a restart of all allocators.
Simulated sweeps of cut caps, of a sole carrier that gets company, and of an allocator's restart missed no floor in 1,152 cases.
No flaw was found by reading in the ballots, the handover's debts, or a follower's fetching from another.

**Left as it is.** Under `zone`, every server of one of three zones may be removed, and `status` still says healthy. The region then tolerates no dead zone.

**Not tried.** Shards that move between real threads, which takes more load than four cores give; attached servers; the library's handover.

## Blocks, networks, events, levels and minimums

A model that wrote none of them tested what was new from `d462c899` to `b46da2a0`, on real processes and mostly on three shared cores. No strict cap was passed, except as `even-shares` allows. No saved change was lost, no read was stale, and no bill was wrong without a gap.

| found | state |
| --- | --- |
| 200,000 idle blocked groups took a server from 74 to 620 MB. One then lost its lease about once a second, also after the block had ended | Fixed: 56 MB, and no lease lost |
| On an attached server, an exempt flow was overtaken after a handover or a pause | Fixed: in order through 14 of those |
| An address that started during a sweep of 45,000 others got about 60% of its minimum in its third second, in 7 runs of 7 | Fixed: all of it in the second second, in 3 of 3 |
| The manual said that an exempt prefix cannot free a customer, but one with `@7` outranks a plain member, even a blocked one | The manual now says which addresses it takes |
| An address with a minimum of 10 Mbps on one network got 2.2, beside a flood at the same address on another | [Mended](minimums.md#one-address-on-two-networks) |

| what was played | result |
| --- | --- |
| Random changes of networks, defaults, exemptions, blocks, ceilings and protection against a separate model, with imports, restores, restarts and wiped replicas | Six seeds and 103,800 packets: each had the right fate, and each bill was exact |
| Two readers of events that change replica at each call, under writes and faults of allocators and servers | Two runs and 4,262 changes: each came once, in the order of every replica |
| Each outage policy, through cuts, deaths, restarts and a pause; two of them also under `forward-all` | No blocked byte passed. Under `even-shares`, one cut-off server of four added its quarter |
| A cap and a ceiling blocked and freed 24 times under a flood, in four runs | At most 100.2% of the cap, and exact bills |
| 56 handovers and pauses of an attached server | At most 100.2%, no blocked packet, exact bills and no gap |
| The disks and a backup of `077c455`, after a crash of every node; then a planned stop of each server | The same groups, changes and bill. No packet was lost |
| Nine scenes of fairness and nine of minimums; minimums through export, backup, `PUT`, `PATCH` and a restart | Held, but for the findings above |
| The second checker's rolling upgrade to a mock next release, back and again: seed 8152, four servers, six cores | Every promise held, with 23,778 writes. The emptiest second had 93.9% |

### Runs that failed

Most shared their cores with other runs, so they say little about the floor. Their caps, changes and bills held.

| run | result |
| --- | --- |
| Outside checker: `completing`, `owner`, `thin` and `clocks` | Missed floors and long holds, and some lost free packets or failed readiness, on starved cores. They were not repeated |
| `lossy` | One second of 89.2% on shared cores. A new seed on six cores held, with 90.4% |
| `churn_threads` | One ceiling had 86.5%, 2 s after a server's path became 40 ms. Free packets then took 17 ms. It is not traced |
| The second checker, seed 8151, four servers | Exit 1: floors of 85 to 89% and holds of up to 324 ms that it did not put down to starvation, though free packets took 22 to 71 ms. It put over 100 other misses down to that |
| 48 reproductions of old bugs, one core each | 44 passed. Two failed there, and passed twice each on three cores. Two stop at the warning about another region's usage; one of those was adapted, and passed |

The plans `clean` and `restore` held, and the judge named every falsified record.

**Not tried.** The outside checker's other 25 plans, the second checker's `--whole`, 1.2 million groups, real TCP, XDP, the library, BIRD, and an expired cursor of events.

## The check of 0.4.0

A model that wrote none of the release listed [its promises](../docs/promises.md) again, and tested it from `47080383` on, each node its own process. It then mended one finding itself, which nobody else has checked.

The second checker gained zones, changes of the limits, attached servers, networks, defaults, exempt peers, blocks, a minimum, events, bills and a long run. So a seed means other traffic from `e6330288` on.

### Found

| what broke | how it was found | state |
| --- | --- | --- |
| **A strict cap, 110%,** with no fault, by packets between two members of one attached router. Such packets also passed cap ÷ N by 3%, and waited up to 480 ms | 101.4% in the first mixed rolling upgrade, and then a scene of its own | [Fixed](attached-exits.md#between-two-members). That upgrade then had 100.2% |
| **A strict cap, 133%,** as [a withdrawn outage policy came back](bugs/withdrawn-policy-comes-back.md) | A cold start with two zones of three | Fixed: 100.2%. A server that also loses its disk is a known issue |
| An attached server reordered up to 9 packets of an address that changed its group | Three of the first four mixed runs with faults | Fixed, and not seen since |
| Packets waited 0.7 s whenever another attached server on the host started | The same runs | Fixed by another model, which had found the cause: making one BPF map stalled a core |

### What held

| what was played | result |
| --- | --- |
| Three zones of tcx, XDP and relay servers roll to a mock release, back and forwards, under UDP, real TCP, writes, kills, pauses and partitions | After the fix, no cap was passed, and the TCP groups' bills were exact. On four cores, seconds fell to 82%, one free packet was lost, and two flows had a hold of up to 333 ms |
| The outside plans `ceilings`, `recreate_threads`, `restore_threads`, `churn_threads` and `shadow_threads`, on attached servers | Four broke nothing. `restore_threads` had one moment of 87% on nine caps, while a server waited 460 ms for a core |
| Shards that have spread over real threads, which then stall for 50 ms to 3 s, and an allocator's restarts | 100.1% at most, and exact bills. With no other allocator, a stalled thread's caps waited for it |
| 70,000 packets a second over 130,000 groups, on each kind of server, through pauses | Every group's bill was exact, and a full cap beside them had 94 to 100.2% |
| Planned stops of two servers and a zone, behind a router that looks every 2 s | No packet of 55,816 was lost |
| Each outage policy, with every server cut off | Each passed what the manual says, and no blocked byte. As `even-shares` took over, a full cap had one second of 37% |
| A cold start with two zones of three | It waits for one server of the third, as the manual says. If that zone had died 4 s earlier, it resumes at once |
| Four servers and an allocator restart apart, on limits that were just replaced: eight ways | They passed nothing |
| `rates` beside the packets | Within 0.3% of what was sent and of the cap |

With eight servers and the same traffic, nodes use a quarter more CPU than in 0.3.0: allocators 99% of a core in place of 80, and servers 129% in place of 102, in two runs each.

### The outside checks

They ran on 32 cores that did nothing else.

| check | on `e6330288` |
| --- | --- |
| The outside checker's 32 plans | 29 broke nothing, and the judge named every falsified record. `threads`: a mean of 78% for 8 s under [stalling workers](bugs/stalls-cost-the-floor.md). `storm`: 81% and holds of 359 ms, starved. `mixed`: 89.2% on paths with 10 ms and 2% loss, not starved |
| 90 reproductions of old bugs | 84 passed, and five more once adapted to today's files and messages. `recorded-seeds` shows, on a thin even share |
| `tests/promises --whole --seed 8500` | Exit 1 in all six regions, which shared 24 cores and starved: seconds down to 29%, and holds up to 400 ms. No cap was passed, no change or event lost, and no bill wrong. It now gives each region eight cores |
| Two rolling upgrades on attached servers | Exit 1, for the first and third findings |

### Long runs that do not count

| run | result |
| --- | --- |
| 69 minutes on `47080383`, seed 8100 | 18 of 33 pieces held. It filled 85% of its two cores, and the others missed floors or held packets long while starved; one second of 88.8% fell just outside the rule for that. Servers levelled off at 42 to 43 MB from minute 38, though one still rose by 2.4% between the last quarters. Allocators grew from 29 to 90 MB, as their record of changes was not full |
| 24 minutes on `e26757b3`, seed 8400 | Void from its sixth piece, as the checker added a server without its zone. With that record filled first, allocators stayed at 175 MB |

## A long run after 0.4.0

`tests/promises --minutes 80 --servers 6 --seed 940100` ran on `2499d60b`, on two cores of a busy machine. It exited with 1: 37 of 38 pieces held, and so did the check of memory.
Piece 940127 broke `room under the cap` once, with 88.7%. Two paused servers had left that cap a random demand of just its rate. The second before was offered 120%, and the scored one forwarded 99% of the cap as that backlog left.
So the cap had no room, but the judge looks only at a second's own offer. We left the judge as it is.

## Eighty minutes on `d52105c2`

Six servers and three allocators had two cores of a machine that was otherwise overloaded. Of 38 pieces, 36 held. One had a second of 89.86% of a cap, while a server waited 145 ms for a core. The judge called the other invalid, for a starved host.
The check of memory failed too. In minute 55 all six servers grew by 2 to 9 MB at once, and then stayed level. That step is not traced.

Of the four pieces that failed in an earlier run on `116d3dc2`, three had seconds of 87.8 to 89.8% while servers waited 228 to 300 ms for a core. The judge called the fourth invalid, for a starved host.
