# Paying in advance

## The problem

Half of the asks at peak came from caps at 25 to 90% of their limit. On a cap of 200 Mbps and 96 servers, 78% of the packets waited for a token at half load, and all of them at 85%.

The first guess was that a thin slice cannot pay for a random packet, and that a new kind of credit was needed. It can: a slice may run 250 ms into debt, or 70 to 170 ms if it is above the even share.
The cause was two numbers of the planner. A thin flow got three times its rate or nothing, out of what was left once the pool had 1.3 times all thin demand. At half load that covers 23% of the traffic.

## Options

| option | verdict |
| --- | --- |
| Tokens with a bonus | Not built. No token outlasts the short lease, so each server would still ask about ten times a second for each cap. Workers cannot spend tokens |
| Reusable byte permits | A model of them had 0.2% and 1.8% of packets wait. But they need a third kind of share in the ledger, a proof for takeovers, and 13 rules |
| **Ordinary slices, with margins that grow as the square root of the rate** | Chosen. The wire, the meter and the ledger do not change, so there is nothing new to prove |

`policy/advance.h` has the rule. A flow's *swing* is √(rate × lump ÷ 250 ms), and every slice is its flow's rate and the same number of swings.

## Each step

Simulator. *85%* is that cap at 85%, from its third second on. *Mix* is a quarter of the peak's caps with room, with their moves: two seeds of 10 s. The figures are asks a second. Rows follow each other.

| step | 85% | mix | note |
| --- | --- | --- | --- |
| Before | 13,800 | 17,800; 34,900 | 6,900 at half load |
| Margins by the square root, planned afresh from the pool's estimates | 12,500 | 6,900; not run | 1 at half load. **But the cap at 85% lost 11.6%** |
| Noise never ends a slice, a waiting packet ends all, and few are new at a time | 1,260 | 6,200; 7,300 | No loss at 85% |
| Margins take two thirds of the room, not 0.6, and may be half a swing, not 0.6 | 540 | not run; 6,700 | 0.4 swings gave 620 and 7,600 |
| The pool keeps enough for a move during four round trips, in place of 2% | 550 | | On a path of 40 ms the mix lost 0.19% without it, 0.07% with it, and 0.11% before |
| A flow must be 100 ms old | 570 | not run; 8,600 | Without it, 6 of 30 floods that began on 32 servers left a hole that returned. With it, none of 60. Before, 1 of 30 |
| None for a flow that pays another cap, over 5 ms from the owner | 480 | 7,100; 9,500 | With 24 shards. Of 720 pairs with one full cap, 36 had missed its floor. Now 20 do, as before |

The second row is the lesson. A new slice has no savings, so at first a third of its flow still overflows, and a slice that is cut loses what it has saved. Overflow comes in bursts, which the pool's estimate took for leaps of demand.
The plan then cut slices and gave them back many times a second, and each round cost area. So the control is one-sided: out slowly, and back at once.

Two things were tried and not kept. Without the slices' pacing by their guards, nothing changed. Asks that cover up to 0.25% of a cap that is not full took another 22% off the mix, mostly of trains.

Half of the asks that remain in the mix are of flows under about 20 arrivals a second, which their servers never report.

## The result

| | target | before | after |
| --- | --- | --- | --- |
| Packets that wait over 1 ms, of 200 Mbps on 96 servers at 50% (simulated, 40 s, the start included) | 1% | 78% asked | 0.1% |
| The same at 85% | 5% | 100% asked | **5.5%** |
| Asks a second at peak, simulated, two seeds | 70,000 | 153,000; 187,000 | **109,000; 123,000** |
| The same on real processes, three seeds | 70,000 | 227,000; 249,000; 196,000 | **145,000; 163,000; 138,000** |
| Shortfall there | 0.1% | 0.24, 0.19, 0.62% | **0.24, 0.18, 0.22%** |
| Delay of smooth caps, p50 | | 3.7, 3.1, 3.6 ms | 1.8, 1.8, 2.0 ms |
| The same at p99 | 8 ms | 31, 32, 188 ms | **34, 39, 48 ms** |
| Recovery from 90 servers to 4 | 25 ms | 2,488, 1,005, 2,615 ms | 0, 0, 0 ms |
| Loss under the cap | | 0.001, 0.003, 0.09% | 0.009, 0.014, 0.019% |
| The servers' CPU for each packet | 10 µs | 24 µs | **25 µs** |

The real runs compare `9cbb5a57` with `5f87a1ed`, in turn, on seeds 840101 to 840103 of 16 s. The later commit also has 24 shards and other changes, so they do not show this one alone. The third run of the earlier one was invalid, as its harness lost packets.
Control traffic rose from 8 to 18 MB a second between them, though asks fell. That was not traced. In the simulator the recovery from 90 servers to 4 took 16 ms, in which the pool hands the cap over in two steps.

**The price** is loss under the cap. The simulated mix lost 0.001 and 0.000% before, and now 0.009 and 0.003%, at moves of caps near 85%. Probably the old slices' debts make such a cap look full for a moment. That was not traced either.
The slices of a dead server are also stranded until its lease is over, where a pool would have lost nothing.

Of 570 new random schedules in four families, one missed the floor before and after: the same one, under huge trains.

## Lanes for thin slices

A bucket was at most 16 ms deep, since credit ends that long before its share. So a slice under 32 Mbps had no lane, and each of its packets crossed the control thread.

Ending all credit earlier was rejected on paper: a short lease may have only 70 ms left, and the kernel's program stops for all caps when large shares' credit ends.
So a *slow* bucket, up to 250 ms deep, checks each draw against the end of its share, moves its batch's deadline up by what is unsettled, and leaves no credit in hand.
It is taken back before a raise, and its debt becomes the meter's. Otherwise a flood on a default slice would keep its new, large slice waiting for 250 ms.

| | without | with |
| --- | --- | --- |
| `workers_bench thin-slices`, where each slice is 10 Mbps: one worker | the control thread falls behind, and next to nothing passes | 8.0 to 9.3 million packets a second |
| 8 workers against 1, three runs | | 6.5, 6.3 and 6.1 times |
| Packets of the mix that a worker leaves to the control thread | 87%; 91% | 60%; 51% |

**The target of 1% is missed** for such scaled-down traffic. An overflow costs a lane its savings, so a slice gets one only while it has room for four more packets, and a full small cap never does.
The benchmark's slices are default ones with room. With 60,000 caps of 100 Mbps that all outgrew theirs at once, one control thread, which there runs the owner too, could not keep up.

## Mechanisms that were switched off

Each was switched off alone, for 600 `shapes`, 96 `loads`, the unit tests of the policy, and the 127 simulated tests of floors that finished in time. With none off, 2 schedules failed.

| switched off | schedules that fail | simulated tests | unit tests |
| --- | --- | --- | --- |
| The limit on churn for caps with room | 2 | 0 | 0 |
| The smaller burst for a backlog | 2 | 0 | 0 |
| No slices after a long silence | 2 | 0 | 0 |
| Pacing by the guard | 2 | 0 | 0 |
| More room for spared flows | 2 | 0 | 1 |
| Telling a slowdown from an end | 2 | 0 | 1 |
| Doubting a first report | 2 | 1 | 0 |
| The bridge over holes | 2 | 1 | 1 |
| The filter for leaps | 2 | 2 | 1 |
| Keeping a cut flow's demand for 50 ms | 3 | 1 | 0 |
| Noise measured over blocks | 3 | 1 | 1 |

**None was deleted.** The first four are the candidates. But two of them act only in storms, which were not played, the first bears on loss under the cap, which these checks do not score, and pacing mended [a dip on real processes](bugs/dip-after-a-move.md).
Paying in advance took one number out of `policy/tuning.h`, and put three in.

## Flows that only just fill a cap

`HolesAfterAFault` has four flows of 230 random packets a second on a cap of 10 Mbps, at 1.1 times the cap, 20 ms from the owner. It failed on one such seed in 25, so every change of the protocol had a chance of one in three to fail the test.
Distance had earned those flows slices, which idled in their lulls.

| tried, on 200 seeds | mean floor | under 90% |
| --- | --- | --- |
| As it was | 94.3% | 8 |
| 8 or 20 more packets of burst at the pool | 94.2%, 94.0% | 5, 7 |
| A slice's burst of 10, 20 or 80 ms, for 40 | 92.4%, 94.0%, 93.8% | 14, 7, 10 |
| Slices that are all, with no pool behind them | 91.1% | 50 |
| No slices | 95.6% | 0 |
| **No slice while the overload is within the flow's noise, on paths under 30 ms** | 95.0% | 0 of 393 |

Without the limit on the path, a lossy one of 44 ms fell to 86.6%: tokens cost more there than lulls do.
