# judges-miss-breaches

**How it showed.** The auditor passed 11 planted breaches of 11, and the second checker 3 of 3. The simulator's excuses asked the nodes whether they served or led.

| planted | cause | fix |
| --- | --- | --- |
| A raise, or a move to a roomy group, binds late, never, or is undone | Only the floor could show it, and that needs demand over the new cap | From 2 s on, demand under the new cap must not be held to the old one. The second checker owes 90% of any demand under the cap, not only of one under half of it |
| A moving address pays no cap, with a lease or without | Its packets were charged to neither group | Both checkers hold them to the sum of both caps, or of both even shares |
| Nothing passes while a trickle comes and goes, an idle server or one replica flaps, or a change is unanswered | Each restarted the group's 2 s | Both checkers fail a run of poor seconds that start over more than 2 s, under demand that lasts |
| Nothing passes without a majority; packets wait too long | Only `sim fuzz` judged these, and the first only for its probe group | The auditor judges both, so the lab, the rehearsal and every simulated story do. The even share is judged for every cap, and second by second unless it is thin |
| A cap that is never scored does not show in the unscored share | A second counted if any cap was scored | It counts the seconds that each cap is offered more |

**Excuses.** `sim/excuses.cpp` now works out from the faults when replicas must serve and must have a leader. All that it asks a node is whether it has been ready, which ends an excuse. Three were wider than any known issue:

- Once any replica had lost its disk, every starting replica was excused until all were in reach. Now one that holds every change is enough.
- A replica with a slow, stuck or full disk counted as down. Now only one that starts meanwhile is excused.
- No floor was scored for as long as the product took to replace a replica. Now it is, until a fault strikes that seat.

The second checker counted a wiped replica as down until every node was whole, and now until the replicas are. It no longer skips the packets before a stopped clock's wake, or a calm in which demand dips for one second.

**Loosened tests.** `RandomOutages` and `RandomCeilings` no longer discard missed floors, and pass. The far server's slice is back under 5%, by [a fix](far-server-headroom.md). `ThinShare.*` allow no poor second, and the second checker allows for one
packet on an even share, not for a train. The system fails both: see [thin even shares](thin-even-shares.md).

**Tests.** `PlainBreaches.*` and `Promises.*` in `audit_test`, `Excuses.*` in `sim_test`, and `tests/promises/test_doctored.py`.

**Cost.** None to the product. `report.json` has a sixth promise, `wait`, and the floor's `unscored` is of another whole.

**Tried.**

- Holding every second of an even share to 90% from the end of the grace failed 8 of 600 storms, in the second after a fault or a change of traffic. The floor owes nothing there, so the rule now starts as the floor's does.
- Holding each such second to 90% under any demand over the share failed `storms` 51000844, where 84 random packets a second met a share of 77. It now takes a quarter more than the share; the mean is judged under any demand.
- With the steps of a replacement not counted as disturbances, `storms` 1641 got 89.9% during one.
- Allowing for one packet of the mean length failed 2 of 600, on bursts of 64-byte packets that only a bucket of two jumbo packets passes. It now allows for one of the row with the longest.

**What is still not judged.** A fault on other nodes than the last, among those that carry a cap or are replicas, gives the cap two more seconds. Without that, 3 of 500 storms failed, all as [one owner after another](owner-after-owner.md) was lost.
A server that joins or leaves counts as absent until it has, which may take up to 15 s after the last repair. In trains, a thin even share is held only to what a bucket of two packets would pass.
Demand that moves every second or two is not steady, and most of the storms' traffic moves so: 40% of their over-cap time is scored.

**Review.** Two changes to the simulator were checked against release 0f7d257.

- *Stopped clocks.* A random schedule let a server's clock stop if a reminder with an echo waited for it. That had become one with a span of silence, which is the same unless the span is zero. It now takes either, so no case is lost.
  New reminders could only crowd an old one out of a full socket. In 400 loads, all 53 wakes of servers stopped the clock, as the old rule would have, and the fullest socket held 336 of 4,096 messages.
- *Shortfalls under the random planner.* It was looser: it also forgave "as if the raise had not been made". That much is right, since such a planner may starve any cap, and did so in 1 of 120 storms. But nothing else looked past a server's version.
  The new check `stale cap` compares each server's meters and the owner's accounts with the configuration of their version, under any planner. With raises ignored by the meters, or by the accounts, `Trial.ARaiseBindsUnderARandomPlanner` fails on it 100 ms after the raise.
  Random storms are a weak net for those two faults: of 20, one caught the first and none the second. The check does not reach a worker's bucket, or ceilings. A raise lost there shows only under the real planner.
  The floor of even shares goes by no plan, and is now owed under the random planner too, which the release did not ask. 200 schedules each of storms, loads and ceilings pass. Waits stay forgiven, as in the release: 35 caps of 120 storms had one.

**Taken back after a review.** The new check of holds had let any row of 25 ms or less count as a huge train, for a case that later fixes mended. And one replica's disk trouble had excused every replica that was not ready.
Both are gone, and CI's seeds pass without them.

**Put back.** Two checks of the `shapes` family had been eased after they failed. A quiet address is again owed its packets 2 s after its start, not 3, and a cap beside a stalling replica is owed every second from 2 s after the first stall.
On `4214c7f`, 5 of 480 and 4 of 80 such seeds fail, and one of each is an expected failure. An even share was judged by the second only if it was offered a quarter more; now the margin is what chance needs, 6% for a share of 1,250 packets.
`LateSilenceAtLoad.*` plays its first load again, beside the second.

**A stall that was none.** The allowance for the host's stalls added up the waits of all of a server's threads, the background ones too. At peak on 32 idle cores it read 63 to 81 ms, and about 1 s in 2 runs of 8, so that no hold under 1.3 s could fail.
It now leaves out threads of lowered priority. `CoreWait.LeavesOutBackgroundThreads` fails without that.
