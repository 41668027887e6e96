# asks-swamp-the-owner: one customer could overload the owner (open in part)

**How it showed.** With an owner that was short of CPU, a flood of one cap, or a group with many full ceilings, took a bystander to 0 to 50%, for as long as it lasted.

**Causes.** Nothing bounded a group's asks, and once the owner was behind, each of these kept it there:

- Its backlog made servers look silent and far by turns, and each change moved every cap's slices.
- Asks came late and in bunches, so its estimates fell to nothing and leapt again. Each leap sent new advice to every server.
- After each acknowledgement a server repeated its next four frames. Two frames in three were repeats.
- Its late timers counted as stalls, so another replica took over, and was swamped in turn.

**Fix.**

- `AskBrake` bounds what a server has on its way to the owner. The bound halves for each 4 ms by which an ask takes longer than a heartbeat. The age of the oldest frame counts too, so it acts before the first answer.
- `AskOrder` gives the room to groups in turn. A group that stays behind asks for longer runs, and loses what has waited 80 ms. Time without an owner does not count, so packets still wait out a takeover.
- `BacklogGauge` measures the owner's backlog as the delay that all frames share. It replaces the fixed allowance of five leeways, widens the estimators' grain, and spaces out plans and advice.
- A frame is repeated a timeout after its last sending, and alone if a repeat has brought no answer.
- A timer that is late behind slice messages is no stall.

`leeway()` stays, but only to space out the frames of regions of over 228 servers. A brake would find that spacing only by keeping the owner saturated.

`AskWindow` has since [replaced the brake](../asks-by-frame.md#what-overload-still-needs).

**Tests.** `SwampedOwner.*`, `AskTurns.*`, `Window.*`, `BacklogGauge.*`, `OrderedStream.RepeatsLittleToAnEndThatHasFallenBehind`, and two shapes of the `shapes` family.

**Cost.** The group that causes the overload waits up to 80 ms longer for tokens, and may miss its own floor. Its caps' advice can be a second old.

**Results.** All are simulated. Those at a measured slowdown ran on a busy machine, which makes the owner slower still.

| case | bystanders' emptiest second, before | after |
| --- | --- | --- |
| `loads` 42000192 | 16 to 42% | over 90% |
| 30 full ceilings in 64-byte packets, 96 servers, slowdown 1 | 20 to 29% | 92 to 96%. The ceilings can miss their own floor |
| 200 full groups, 96 servers, slowdown 1 | 25 to 28% | 95% in one run, and 89% for the worst of the 200 |
| A flood on 96 servers, slowdown 8 | 0 to 1% | 80 to 85% |
| The same at fixed prices, 4, 6, 8 and 10 times the usual | | 91, 86, 73 and 35% |
| 1,000 servers, slowdown 1: the shortfall of all | 79% | 43%, in one run each |

**Still open.** An owner that is over four times too slow for 96 servers is saturated by frames and heartbeats alone (`FloorKnownIssue.AFloodOnAnOwner*`). So is one with 1,000 servers at 4 Gbps.
Most of the lasting loss in that test was [a pool that did not make up for late timers](stalls-cost-the-floor.md). The bystander's mean is now about 92%, and its emptiest second about 81%.
That second holds the flood's onset. The servers send for about 30 ms before the brake is tight, which is 400 ms of work for such an owner, with the repeats that its silence draws. In one seed of ten the owner fell behind again each second.

**Tried.**

- A ration for each group, by the session's round trip, left bystanders at 0 to 41%: that is measured only when a frame is acknowledged, which a swamped owner did not do for over a second.
- The brake alone mended the flood, but left full ceilings at 6 to 16%: reports, advice and repeats still swamped the owner.
- Spacing plans by the backlog's peak made one stall of 50 ms cost 97 ms of a cap. They go by its mean.
- Spacing repeats by their age, up to 60 ms, and repeating one frame at a time where no loss has been seen, gave emptiest seconds of 85 to 88% in ten seeds, with no relapse. A brake that acts four times as soon gave 83 to 91%. Neither keeps the floor, and each changes what every short stall or lost frame costs, so neither was kept.

**Review.** `SwampedOwner.GetsOverTheRecordedFlood` gave the flooded cap 82.5% once its timing was redrawn. When its flows turned thin, `LeapFilter` took the demand that their reports handed to the pool for a leap, and hid it.
The cap then looked hardly full, the flows looked dense again, and each plan undid the last. The filter now believes what is handed over (`LeapFilter.BelievesDemandThatTheReportsHandOver`), and that run passed.

## On real processes

A rehearsal of one group with 350 full ceilings on 8 servers, on eight cores of a busy host, gave bystanders 74 to 83% at 0f7d257 and 66 to 84% with the brake. Traffic under its cap lost 12 to 25% on both.

**Cause.** A trace showed that the servers ran short before the owner did. All of a worker's packets share one queue to the control thread, and 32,768 tickets. The guard against a flood went by one pair of groups, so 700 thin lines passed it.
The queue then stood at 30,000, and every customer's packets were dropped alike for want of a ticket. Those that passed had waited up to 870 ms, since a hold began only when the control thread read the packet.

**Fix.** `HoldQuota` goes by customer, with its ceilings, and replaces that guard. It shortens the queue once it has stood for 100 ms. The time in the queue comes off the hold.

**Tests.** `CrowdedWorker.*`. Without the fix a quiet customer passes 64 of 300 packets, and holds reach 512 ms.

**Cost.** The group that floods loses more: its shortfall rose from 31 to 34% to 37 to 42% with 900 ceilings. A dense flow without a lane loses packets sooner if the control thread stalls for over 100 ms.

**Results.** `tidegate lab rehearse` on 8 servers, three seeds each, alternately, on an idle machine of 32 cores. Both commits have the brake.

| case | figure | before the quota | after |
| --- | --- | --- | --- |
| 350 ceilings | the two full bystanders' floors | 94 to 95% | 92 to 96% |
| | the quiet one's loss | 0.1 to 0.3% | 0 to 0.5% |
| the same, confined to eight cores | floors | 76 to 96% | 84 to 91% |
| | loss | 0.6 to 9.8% | 0.7 to 1.4% |
| 900 ceilings | floors | 71 to 87% | 46 to 92% |
| | means | 89 to 94% | 92 to 98% |
| | loss | 35 to 37% | 0.2 to 0.5% |
| 600 full groups | floors | 21 to 76% | 49 to 92% |
| | loss | 17 to 23% | 16 to 34% |

So the first case holds for bystanders where the servers have their cores. In all of these the owner uses a whole core.

**A token that was about to run out** set the deadline of a worker's whole batch, so other customers' packets were dropped with it. A server with workers now gives up a token that has under 5 ms left (`CrowdedWorker.ATokenThatIsAboutToRunOutCostsNoOtherPacket`: without that, none of the quiet customer's 300 packets leaves).
It was found while looking for the quiet bystander's loss beside 600 full groups, and is not its cause: that was 20 to 31% in six runs without the rule, 20 to 33% in three with it, and 25 to 34% with 10 ms.

## Many equal customers

**How it showed.** Beside 600 full groups on 8 servers, a flow at 30% of its cap lost 15 to 34% on real processes. In the simulator, with only the owner short of CPU, it lost nothing.

**Cause.** The servers' control threads were behind. The quota turned away only a customer with an eighth of the held packets, and of 600 equal ones none has that.
So the queue stood at the length of a hold, and the thread spent its time on packets that were then too old to send. Two more faults were found by reading, and each has a test:

- Equal customers left only a few tickets free.
- A policer that held 30,720 packets looked at them all to drop a quarter of one cap's, which among 600 caps is 13 packets. It then did so again.

**Fix.** While the queue stands, `HoldQuota` lowers what any one customer may hold until it shrinks, which is max-min fair. The last tickets go to those who have few. Room is made among as many caps as hold a quarter of the memory.

**Tests.** `CrowdedWorker.ManyBusyCustomersCostAQuietOneLittleTime` passed none of 200 packets before, and `PoolStory.RoomIsMadeRarelyAmongManyEqualQueues` made room 623 times, where ten are allowed.
The quota now keeps a steady flood's holds too short for `CrowdedWorker.TheWaitForTheControlThread*`, so that test sends one burst.

**Results.** `tidegate lab rehearse` with 300 full groups on 8 servers, confined to three cores so that the control threads fall behind. Three runs each, alternately; the lab calls all of them starved. The first case was not repeated on 32 cores.

| figure, % | before | after |
| --- | --- | --- |
| the quiet flow's loss | 30, 19, 19 | 1.0, 7.1, 1.6 |
| the shortfall of all | 51, 33, 31 | 8, 20, 19 |
| a thin full cap's emptiest second | 20, 47, 42 | 89, 67, 85 |
| a dense full cap's mean | 6, 43, 46 | 58, 34, 38 |

**Cost.** Fairness goes by packets, so on a server that cannot keep up, the cap with the most packets at its control thread loses most, though it is no more at fault than the others.

**Review.** The first version took a control thread's stall of over 100 ms for an overload, and dropped packets that could have waited it out. The level now sinks only while that thread reads: `CrowdedWorker.AStallThatPacketsCanWaitOut*`. The figures above are from before that.

Five more pairs of runs followed, on three cores that other work shared. The quiet flow lost 4, 20, 14, 16 and 26% before the fix, and 11, 8, 5, 3 and 20% with it.
With one server overloaded and its control thread on a core of its own, it lost 0.1 to 2.3% before and 0.2 to 1.2% after, in four pairs.

**Still open.** The quota aims at a queue of 3,000 to 4,000 packets. A control thread that gets a small part of a core takes most of a hold over that: `CrowdedWorker.KnownIssueAStarved*`. The rehearsals' remaining loss was not traced to this.

**Tried.** A level that fell by a sixth or an eighth at each step drained the queue faster, and cost a flow at 78% of the fair rate 5 to 8% of its packets meanwhile.
