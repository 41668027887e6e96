# An overloaded owner

> **Superseded** by [the core](core.md). This page describes the design of release 0.1.0. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

`scripts/bench faults --only random-faults --seed 41 --seconds 120` cuts 90 of 96 servers off from the allocators for 500 ms, at 45.7 s.
At 62be5eb, three of five runs had groups at 0% of their cap afterwards. Every server was leased and ready 300 ms after the heal, and there was no
election. Yet the region's shortfall stayed at 55-73% for over four seconds, until the next fault happened to replace the leader.

The first remedy (60745cd) made the owner's searches for a server's accounts six times faster. Two runs then did not collapse, which proved nothing.

## Finding it

The simulator could not show it, since code took no time there. `sim run --allocator-slowdown` (23532e2) charges the allocators their real CPU time, times a factor.
At a factor of 2, which is about what a real leader costs, the first run collapsed, with 60745cd in place. It is a loop that feeds itself:

1. The rejoin brings more work than a turn can do. The owner read messages for 1 ms and then rebalanced for 3, so its inbox grew.
2. Round trips include that inbox. At 90 ms every link counted as too slow for tokens, and each server flipped between silent and answering.
3. Each flip rebalanced every cap. Servers without tokens asked at eight times the usual rate, and repeated eight frames at every timeout.

The round trip settled at over a second, and no token was given for the rest of the run.

## Options

Peak workload, with 90 servers cut off from 3.0 to 3.5 s. Shortfall in the three seconds that start at 4 s. Each row includes those above it. The model measures
real time on a shared machine, so rows differ by noise too.

| step | factor 2 | factor 3 | factor 4 |
| --- | --- | --- | --- |
| 60745cd | 7-18%, rising | 16-36%, rising | not run |
| Read for up to 10 ms before a tick; at most six frames in flight; no reports before the welcome | 0.9, 0.2, 0.0% | 4.5, 0.5, 0.0% | 59, 6.5, 0.2% |
| Serve desks apart from rebalances | 1.0, 0.2, 0.1% | 6.6, 0.3, 0.2% | **38, 34, 36%** |
| Limit the work in flight by the round trip; repeat one frame on a slow path (23532e2) | 0.7, 0.2, 0.1% | 7.6, 0.4, 0.2% | 23, 7.7, 0.5% |

At a factor of 4 the steady load alone needs more than a core. The last row is shipped: it is the only one that came back at every factor and setting tried.

A fixed window cannot work. The owner's queue is the sum of all windows, times the cost of a full frame, and ten frames each already kept it over the 90 ms at which tokens stop.
A window that shrinks as 1 ÷ round trip settles where the queue is about 30 ms.

On real processes at 8f19e9a, the second after the heal of that schedule lost 0.7%.

## Many tiny caps at once

In `all-busy`, 30,000 caps of 1 Mbps swamp the owner, while one 100 Mbps group should keep its cap. At ae73a8f that group had slices, and needed no owner. Once [more traffic went to the desk](thin-slices.md#more-of-the-desk)
its asks queued behind everyone's, and it got 2% on real processes. Its shortfall and floor in the simulator, at a factor of 1.5:

| step | shortfall | floor |
| --- | --- | --- |
| Asks in order | 24.8% | 35% |
| Dense traffic asks first, once asks are overdue | 12.6% | 37% |
| Also before sparse reports; the owner's turns count from the head of its line, not from the clock | 1.1% | 90% |

Deadlines stop being priorities once everything is seconds overdue. The second that is left is the one in which round trips grow too long for tokens, and the group moves to slices.

## Wrong guesses

- That the searches were the cause. They were a sixth of the owner's time in the storm.
- That an election followed the stall. One replay had one, but the examined collapse did not.
- That a short replay could not show it. It does, once code takes time.
- That serving tokens promptly could only help. On its own it made the loop easier to enter.
