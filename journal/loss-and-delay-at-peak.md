# Loss and delay at peak

## The problem

After shards, slices in advance and fewer wake-ups, 96 real servers at peak lost 0.011 to 0.021% under the cap, where 0.01% is allowed. Smooth caps' delay at p99 was 19 to 49 ms.
The simulator showed neither: 0.001% and 9 ms, also with stalls.

It lacked one thing. A busy relay reads its socket by the clock, up to 3 ms apart, and its timers wait for the next read. With `--read-gap-ms 3` the simulator shows the delay, and the dips that come a second after a move.

## The causes

Real runs counted each cap's drops by the line that made them.

**Over half of the loss was made by no such line.** Those packets had passed, and then missed their batch's deadline. A batch must leave while each slice in it can still pay for its packets.
A thin slice above the even share is held only for the short lease, and a few packets take most of that to pay. So now and then one left microseconds, and every group's packets in that batch were dropped.
Slices in advance made such slices common. Now a packet goes to the pool unless its slice leaves 10 ms. Simulated batches leave at once, so they never showed this.

**Most of the rest was on caps with room that were taken for full.**

| how | mend |
| --- | --- |
| A flow that turned dense stayed in the pool's estimate too. A cap at 81% read 162% | It is taken out at once |
| An estimate that had just started afresh read 111% at a load of 74%, beside asks of 69% | Asks bound the demand of any cap, and not only of one with dense flows |
| A flow that moves counts twice for about 30 ms on such a machine. The proof took 30 ms, and queued for 15 | 60 and 30 ms. The proof stays at 30 where no move can explain the load |

**The delay came from batches that were taken for trains.** Three milliseconds of a flow that fills a cap are a train by the pool's measure, which gave it a queue of 60 to 140 ms. What a flow brings in 6 ms no longer counts towards one.

## Each step

Simulated, on 96 servers, with `--slice-threads 8 --read-gap-ms 3 --delay-ms 0.2 --jitter-ms 0.4 --timer-ms 0.5 --stall-ms 15`. Each figure is of four seeds, and rows follow each other.

The peak's caps above 90%, moving twice as often:

| step | smooth delay p99, ms | asks a second | shortfall |
| --- | --- | --- | --- |
| before | 25 to 59 | 119,000 | 0.63% |
| batches are no trains | 16 to 28 | 119,000 | 0.65% |
| no double count, and asks bound the demand | 16 to 29 | 117,000 | 0.64% |
| an ask covers 1 ms of the cap, not 0.2 | 16 to 25 | 86,000 | 0.59% |
| **the longer proof, the time to send, and no trains at a sole carrier's slice either** | 16 to 20 | 86,000 | 0.60% |

Sixteen caps at 68 to 85%, which move about once a second:

| step | loss |
| --- | --- |
| before | 0.0052% |
| no trains, longer asks and no double count | 0.0031% |
| asks bound the demand | 0.0030% |
| a queue of 40 ms while in doubt | 0.0012% |
| a proof of 60 ms | 0.0003% |
| **as shipped, with a queue of 30 ms** | 0.0003% |

A flow of 50,000 packets a second that hops on a path of 48 ms now gets 92% of its cap, and no longer 89%.

## Tried, and not kept

These were throwaway changes of a few lines.

| change | result |
| --- | --- |
| Take the batch out of the server's own estimate, so that more flows are dense | 7 to 22% fewer asks, but 19 to 36% more shortfall: slices lose at each move |
| Asks of 2 ms | 80,000 asks, and 0.63% |
| Ask for 1.6 times the fair packets, not 2.5 | 77,000 asks, and 0.58%. It was not tried on small caps, [where less has cost bandwidth](asks-by-frame.md#floods) |
| Dense from 1,500 arrivals a second | No difference |
| A pool with room is swamped only after waits of 8 or 20 ms | No difference |
| A proof of 60 ms for every cap | A flood's start on 400 servers took p99 to 20 ms, where a test allows 15 |
| When a cut slice's packets ask the pool, those behind them ask again too | It is meant for a stall seen in one trace: their tokens lay behind the first packet for 30 ms, and held up the pool's cut, and so the new slice. Shortfall did not change |

## The result

Real processes on 32 cores, in turn, on seeds 554101 to 554103 of 16 s. The later commit also has the new fairness between addresses.

| | target | `24293fc6` | `f2a928c0` |
| --- | --- | --- | --- |
| loss under the cap, % | 0.01 | 0.000, 0.001, 0.003 | 0.001, 0.000, 0.000 |
| shortfall, % | 0.1 | 0.177, 0.205, 0.218 | **0.143, 0.184, 0.154** |
| smooth delay p99, ms | 8 | 36, 17, 39 | **15, 16, 17** |
| asks a second, thousands | 70 | 199, 227, 234 | **108, 117, 130** |
| worst recovery from 4 servers to 90, ms | 25 | 15, 16, 1,405 | 10, 0, 13 |
| and back | 25 | 0, 0, 0 | **37, 2,801**, 0 |
| servers' CPU for each packet, µs | 10 | 27 to 28 | **28 to 29** |
| slice and demand entries a second | 10,000 | 6,000 to 6,900 | **13,700 to 14,900** |

[Three later runs](past-figures.md#the-peak-on-040) on other seeds lost 0.010, 0.000 and 0.005% under the cap, and release 0.3.0 lost 0.005, 0.010 and 0.002% beside them. So some cause is left, which both may share. Those runs did not count drops by line.
Two of them also had a dip a second after the move back to four servers, which the release did not have. Its timing suggests the guard's answer to the move's own burst.

## Why the targets are still missed

- **Shortfall.** In those runs 17 to 18% is the start of all traffic at once, 34 to 41% follows moves, and 41 to 48% is steady. A slice's move costs 16 to 26 ms of its cap: the time to notice, and two frames.
  A token counts from its lending until a second after its receipt says that it left, and a burst 3 ms longer. Booking tokens 3 ms sooner, which is not safe, took 46 and 62% off the steady part in two simulated runs. Without stalls it was a quarter less.
- **Delay.** 7.5 to 11.6% of smooth packets take over 8 ms, and over half of those are of full caps in a steady state. They wait for a read, a frame of 3.4 ms, the owner's round and the pool's 2 ms.
- **Asks.** Full caps make four fifths of them in the simulator. Most of their flows have one packet in a frame or fewer, so nothing is left to merge.
- **Recovery** lasts until the last short dip, so one late dip makes it seconds long. The 37 ms and that dip were not traced, and nor were the entries, which were 7,000 to 8,400 with 60,000 members.
- **CPU** did not follow the asks. [Wake-ups](wake-ups.md) are the likely cost.

## Floods on a thousand customers

1,000 caps of 1 Mbps are each offered 3 to 25 times that over all 96 real servers, from the same instant. Beside them are a thin and a dense full cap, and ten at half load. Seeds 556101 to 556103, 8 s:

| | target | `d462c899` | `e4d560eb` |
| --- | --- | --- | --- |
| the thin cap's emptiest second, % | 90 | 88, 91, 83 | 90, 91, **86** |
| the dense one's | 90 | 70, 59, 46 | **74, 86, 82** |
| loss under the cap, % | 0.01 | 1.28, 0.45, 2.96 | **0.32, 0.19, 0.31** |

No cap was passed, and no lease lost. The worst group under its cap began to lose within 15 ms of the onset, and the busiest second had 600,000 entries. Where the bystanders' asks waited was not traced.

## Mechanisms that were switched off

Three were switched off together for the whole simulated suite, and then alone. **Each is missed, so none was deleted.**

| switched off | what misses it |
| --- | --- |
| Credit to ask for excess that the pool has granted | A stall as a flow gets its slice costs 0.11 s of the cap, where 0.065 is allowed. A pattern of pulses leaves 88.5% |
| Longer asks of a group that is behind | Seconds of 81 and 86% under a stalling owner |
| The backlog's mean, which spaces plans and advice | No test. But with 60 floods and an owner 3.5 times as slow, a bystander's emptiest second fell from 54 and 75% to 14 and 43% |
