# The length of a full cap's queues

> **Superseded** by [the core](core.md). This page describes the design of release 0.1.0. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

At f351fb6 nine tenths of the simulated peak's shortfall was on caps over their limit, although those forwarded 100% of the cap nearly all the time.
Shortfall bins packets by when they were *sent*. A cap whose queues get 20 ms shorter within a second passes only 98% of that second's packets. Each move did that: the old
servers' queues were dropped, and the new ones began empty. A second in which the queues grew earned nothing back.

## Options

Simulator, the groups over their caps from six seeds of the peak workload, 20 s each. Only the last row is a commit; the others were switches on the way to it.

| design | shortfall of those groups | held packets, p50 and p99 |
| --- | --- | --- |
| f351fb6's rules | 0.238% | 32, 165 ms |
| Hand out 100.8% | 0.219% | |
| That, and one fixed wait of 270 / 100 / 60 / 10 ms | 1.12 / 0.178 / 0.157 / 0.264% | |
| A lag that moves with the traffic, and fades | 0.173% | |
| Also keep a share until its queue is dry | 0.158% | |
| Also fade more slowly, count the wait for an ask, and pace tokens' life in full | 0.105% | 47, 183 ms |

On six other seeds, f351fb6's rules gave 0.216% and that design 0.080%. There:

| variant | result | kept |
| --- | --- | --- |
| Every queue waits the longer of its own need and the cap's mean, with no new field in a grant | 0.092% against 0.076%: the mean rose above the level, and fell again | no |
| A new slice keeps the age of its oldest packet | 0.103% against 0.099% (twelve seeds) | no |
| A wait of at most 100 ms, unless lumps are large | 0.089% against 0.097% (twelve seeds) | yes, from a load of 1.03 |
| Slow the desk ahead of the guard's hole, one second after a burst | no gain in shortfall or recovery, in five settings | no |
| A desk that runs 60 ms ahead, not 25 | less shortfall, within noise, but the emptiest second fell from 98% to 95.5% | no |

The lag is shipped (a298a06). With [the mended tokens](tokens.md), the whole simulated peak has 0.019-0.021% shortfall on four seeds, where 56dbb5e had 0.058% on the first of them.

## What it costs

Packets of a cap that is over its limit wait half as long again, and the target of 10 ms was far off already. The lag is limited to 6 MB, so that a line-rate cap keeps no queue. iperf3's goodput did not change.

## Wrong guesses

- That the longest wait would lose least. It lost most: a move cannot drain 270 ms of queue before its packets expire.
- That the long tail of recovery was slow rebalancing. In the cases traced on caps under their limit, a train that waited 15 to 30 ms crossed the edge of one short window, and restarted the count.
  Letting trains ask ahead of the ration cut p99 from 1,222 to 906 ms on the active groups. The rest remains.
