# The core: slices for dense flows, and one pool for the rest

## The problem

The core of `39e22d0` had a low shortfall because it queued. A smooth cap's packets waited 200 ms at p99, and one download added as much to every address of its group.
It still missed the 90% floor with no fault: 76% after a move, 62% on one server, 61% because of another customer. Each miss had been given a mechanism of its own, and they had begun to undo each other.

## The designs

- **Slices only** (5c8f0ff). Each server holds a part of the cap that follows its reported demand. No packet asks anyone.
- **Pool only** (6981933). The owner holds the cap, and a server asks it for a token for each run of packets. Small default slices stay for quiet groups.
- **Both** (ddea178, shipped). A flow gets a slice only if it is so dense that its end shows within milliseconds, or if the cap has room to spare. Everything else, and each slice's overflow, pays by token.

The first two are the shipped code with one half switched off, and were not tuned on their own. They show what each half contributes, not the best that it could do.

Simulator, the same packets for all: three peak workloads (seeds 101 to 103) of 15 s, with 96 servers and 332 groups. The old core was scored by today's auditor.

| | old (`39e22d0`) | slices only | pool only | both |
| --- | --- | --- | --- | --- |
| shortfall, % | **0.028, 0.028, 0.036** | 5.97, 6.05, 5.84 | 0.069, 0.092, 0.068 | 0.102, 0.101, 0.092 |
| emptiest second, % | 97.8, 98.8, 96.9 | 27.3, 45.6, 29.2 | 96.4, 97.3, 97.6 | 96.4, 97.4, 97.8 |
| fullest strict second, % | 100.8 | 100.2 | 100.2 | 100.2 |
| smooth caps' delay p99, ms | 205, 205, 113 | 279, 258, 279 | 65, 193, 6.7 | **8.4, 7.8, 8.4** |
| delay p99 of lumpy caps under 90%, ms | 82, 84, 76 | 242, 250, 250 | 3.6 | 3.6 |
| recovery p99, ms | 652, 604, 944 | 8,897, 9,030, 8,613 | 145, 907, 829 | **140, 243, 114** |
| unfairness, points | 31, 28, 40 | 36, 12, 19 | 33, 24, 33 | 32, 21, 34 |
| control traffic, MB/s | 1.7, 1.6, 1.8 | 1.8, 1.6, 1.8 | 9.6, 8.4, 9.5 | 8.4, 7.3, 8.2 |
| asks a second, thousands | 20, 17, 20 | 0 | 329, 253, 327 | 203, 147, 189 |
| one 10 Gbps cap, overloaded: shortfall, delay p99, control | 0%, 76 ms, 0.1 MB/s | 0.92%, 10 ms, 0.1 MB/s | 0.13%, 2.8 ms, 3.0 MB/s | 0.26%, 3.8 ms, 1.0 MB/s |

Slices alone cannot carry thin traffic, whatever the queue. The pool alone has the lower shortfall of the new designs, but a smooth flow then waits in one queue with its neighbours' trains, and one fast cap costs 3 MB/s.
We ship both, since delay ranks above shortfall. The price is three times the old shortfall, which had been bought with queues, and over four times the control traffic.

## Choices within it

| choice | reason |
| --- | --- |
| Only `enforce` and `ledger` can let a byte pass | Policy may be wrong without a leak. A planner that proposes at random passed no cap in 1,000 schedules of each family |
| A token is reserved when it is lent, and booked by its receipt | An unused token is refunded, so only a lost one costs the cap anything |
| A full cap drops by one fair rate for each address, at the server | Most of a flood is never asked for, and a light address goes first |
| A packet of two caps pays each by slice or token, and one ask covers both pools | No pool spends on a packet that the other refuses |

## What failed on the way

The first version (58021da) had a shortfall of 0.11 to 0.24% at peak, floors of 78 to 96%, and failed 94 of 400 fault schedules. Counting each drop by its reason, for one cap and one second, found nearly every cause.

| fault | how it showed | remedy | commit |
| --- | --- | --- | --- |
| A new owner recalled the default slices of busy caps | Two round trips were lost just as the floor came due | Busy caps start without them | e3872d9 |
| The one-second guard repays a burst with a hole a second later | Holes that echoed every second | A burst is at most 50 ms, and one that was taken stays allowed and shrinks slowly | 3e54c56 |
| A backlog counted as demand | A cap with room looked full after each stall | Asks carry their age | 3e54c56, 15ba294 |
| A burst into an idle cap looked like a flood | Most of it was dropped unasked | A cap must stay loaded for 30 ms to count as full | 250aef9 |
| A slice was cut under its queue | The queue stood for 280 ms | Its packets move to the pool | dddde45 |
| The guard's last room went to small packets | 20 ms of delay beside a scanner, and 5 ms after | It serves in order of arrival | dddde45 |
| A packet whose ask failed took the last place in its slice | Between two 10 Gbps caps, 225 ms of delay and 5.5% shortfall | It no longer holds up those behind it | 9ee6238 |
| A stall merged trains into huge ones | Smooth caps got the long queue | Huge trains must come three times | 9ee6238 |
| Between losing its slice and being measured by the pool, a flow was not counted | A distant server got 27% of a cap where 11% was fair, and took 300 ms to give it back | The flow's last report stands for 50 ms | 607c848 |
| Bytes that queued for another cap were counted against this pool's guard | 85% of a cap whose senders had huge trains | They are left out until they leave | 14bd41d |
| A distant server with 30% loss flapped between having a slice and none | 83% | Distance earns a slice only on a path without loss | ddea178 |

## Wrong guesses

- That a lossy server should be treated as far, with a small slice and no tokens. It changed nothing (83%): the share was lost in each change of slice, not in tokens.
- That a thin flow's 50 ms between asks was harmless. With a stale fair rate it cost 12% of a second. But asking every 5 ms then exposed the fault in the guard above, which we first took for a reason to ask less.
- That the demand estimator's limit on one arrival would suit all rates. At 10 Gbps it clipped whole batches.
- That asks would grow rarer as rates rise. They go by time, one for each frame and queue, so a cap near its limit costs about as much at any rate.

## Still weak

- A second can fall a few points under 90% when faults pile up, such as a new owner waiting for lossy servers. The remedies above were found on CI's seeds, so only new seeds give the rate; `docs/performance.md` has it.
- Without an owner the pool stands still. An 80 ms handover takes 8 points from that second of a cap with only thin flows, and a strict cap cannot make it up.
- Unfairness between servers is over its target of 10 points. We had blamed the two ways to pay; the cause was [too little room for fair packets](lossy-paths.md#fairness-between-servers), and more costs shortfall and TCP goodput.
- The core has about 7,500 lines with the workers, against an aim of 4,000.
