# When to move a share

> **Superseded** by [the core](core.md). This page describes the design of release 0.1.0. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

The first whole version had 0.34% shortfall on the simulated peak workload, at 120,000 entries and 16 MB of control traffic a second. On real processes the owner needed 0.9 cores, and whenever it got less, shortfall
was 37 to 54%. The simulator charges no CPU time, so only the lab showed that.

## Steps

Simulator, peak workload, seed 2, 10 s. Each row includes those above it.

| step | shortfall | slice messages a second | control | commit |
| --- | --- | --- | --- | --- |
| A frame for each piece of news | 0.447% | 152,000 | 15.9 MB/s | 157b4eb |
| A steady rule for who is thin; frames at most every 30 ms unless much is at stake | 0.209% | 21,000 | 3.4 MB/s | e192fb3 |
| Move a used share only after 200 ms of unfairness; probe its holder meanwhile | 0.171% | 20,400 | 3.5 MB/s | |
| Rebalance by the bytes at stake, not on each ask; this halved the owner's CPU time | 0.196% | 20,700 | 3.5 MB/s | 1625cd6 |
| A cut share is free once its own debt is paid | 0.140% | 19,800 | 3.4 MB/s | 4b8dbe5 |
| Book tokens ahead, so that one frame answers one frame | 0.138% | 10,700 | 2.7 MB/s | 63a62e4 |

With frames every 2 ms instead of 30, shortfall was 0.195% against 0.209%, for 6.3 MB/s. With 15 ms at the end, it was 3 to 10% lower on three seeds, for 0.55 MB/s more. Doubling the allowed asks changed nothing.

The idea that mattered most: over the cap, any division in which no slice exceeds its demand loses nothing. Only an idle share is urgent. Moving a used one always wastes a little, and the demand that calls for it is often a
flicker, such as a paused server's backlog.

## The estimate of demand

The rate is taken over the longest run of arrivals that no shorter run contradicts at 4.3σ.

| tried | result |
| --- | --- |
| One moving average of the size of an arrival | After trains gave way to single packets, or after a stall, the old size lingered and no run could contradict anything: a server claimed ten times its demand for seconds. Each run now has its own size |
| Count a stall's backlog in full | The first server to wake took the cap for over 2 s. An arrival now counts up to three times the largest recent one |
| After a probe, accept a fall in demand at 2σ | 0.144% and 0.113% on two seeds, against 0.142% and 0.120% without. Its false alarms cost the floor at loads just over 1. Built in 63a62e4, removed in 58b9f98 |
| After a probe, call a server silent after 2.8 / 4 / **5** gaps | 2.8 gave 0.176% against 0.152% for 4, and broke the floor. 5 gave 0.135% against 0.144% for 4. We had expected sooner to be better |

## Tried last, in the simulator

| change | result | kept |
| --- | --- | --- |
| A starving server may ask again after 25 ms, not 130 | the worst second of an 8 Gbps cap rose from 64% to 97% | yes |
| Tokens live 6 ms, not 12 | shortfall 0.116% against 0.137% | yes |
| No cut while a holder's estimate is young | no gain | no |

## What is left

Later steps are in [thin-slices.md](thin-slices.md#more-of-the-desk), [lag.md](lag.md) and [tokens.md](tokens.md). At f351fb6, nearly all of the remaining shortfall is on caps at or over their limit, and over a third of it falls in the 250 ms after a move: each costs such a cap 10 to 25 ms of its rate.
Inferring a move for all old servers from the first few was not tried.

Shards on several threads or replicas were not built: the leader owns every cap. At 1,000 servers on the usual caps the simulator needs 1.4 cores of the owner's own code, and 100,000 messages a second. A default
slice is then 625 bytes a second, so every idle group's packet asks for tokens. Smaller remedies at 500 servers, simulated with an owner that takes time, left the floor broken:

| remedy | shortfall of the first two seconds | of the next four |
| --- | --- | --- |
| none | 28%, 18% | 2.1-4.0% |
| a ration of asks that does not grow with the region | 28%, 16% | 0.8-1.8% |
| that, and rebalances 2.5 times further apart | 29%, 17% | 1.0-2.3% |

Neither is shipped, since they were not tried on real machines at the size that holds today.
