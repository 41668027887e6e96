# Thin slices

> **Superseded** by [the core](core.md). This page describes the design of release 0.1.0. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

A 10 Mbps cap over 96 servers is 8.7 full packets a second on each, or 1.45 of 9,000 bytes. A guard on whole packets rounds that down, and trains arrive less than twice a second. Either
tokens wait for packets, or packets wait for tokens, or there is a message for each packet.

## Both designs

Simulator, 96 servers, 40 s, `tidegate lab generate --groups 0 --case NAME`. *Hold* (d0f371e) gives every server a slice and lets packets wait 270 ms for it. *Desk* (c1d5e7a) takes thin servers'
slices away and has them ask the owner.

| case | design | mean rate | emptiest second | delay p99 | requests a second |
| --- | --- | --- | --- | --- | --- |
| even, 2× | hold | 92.0% | **89.9%** | 270 ms | 0 |
| | desk | 100.1% | 99.6% | 5.0 ms | 1,659 |
| Poisson, 3× | hold | 94.0% | 91.7% | 234 ms | 0 |
| | desk | 100.0% | 99.4% | 4.7 ms | 2,484 |
| trains of 20, 3× | hold | 79.9% | **61.0%** | 270 ms | 0 |
| | desk | 99.9% | 98.4% | 33 ms | 125 |
| 9,000 bytes, 3× | hold | 5.6% | **0%** | 270 ms | 0 |
| | desk | 100.0% | 98.6% | 11 ms | 417 |

On 10 s of the peak workload (seed 2), hold has 0.639% shortfall, a floor of 78.9% and 1.65 MB/s of control traffic. The desk has 0.143%, 98.0% and 2.65 MB/s. Hold was not tuned: slices in
whole packets would mend its 9,000-byte row in part, and no tuning mends trains. Memory was not compared; both use the same bounded hold pool.

The desk is shipped. It costs 1 MB/s of control traffic, and thin traffic stops while there is no owner.

## Who is thin

| rule | result on the simulated peak |
| --- | --- |
| Nobody while the cap is roomy, else by a fixed rate | Moving servers to the desk made the cap look roomy, which moved them back: 85,000 grants a second |
| A level that rises until the remaining slices' margins fit | 6,500 grants a second (e192fb3) |
| At a full cap, under 18 / 30 / **45** / 64 arrivals a second | 18 gave 0.214% against 0.140% for 30. From 30 to 45 the floor rose from 91.7% to 95.8% on one seed, and from 95.0% to 96.7% on another. 64 gained nothing |
| A slice needs 0.3 / **0.12** / 0.04 of its margin | p99 recovery 212 / 171 / 265 ms on one seed, and 841 / 574 / 738 ms on another. 0.12 costs 3,000 more entries a second than 0.3 |

## Wrong guesses

- **A deeper desk would bridge the gaps between trains.** Two lumps of depth raised the schedules that miss the floor from 21 to 32 of 400: the guard turns each lead into a hole a second later.
- **A wait worked out for Poisson arrivals is enough.** Evenly paced flows with unlucky phases left the desk idle an eighth of the time. A queue now waits longer by as much as its share has idled after a drop (`Regret`).
- **The desk's own estimate of its demand is the best.** Asks come in waves when servers ration them, and the estimate swung between 0.36 and 1.9 of the cap while the servers' own figures summed to a steady 2.2.
  That gave a floor of 86.8% on the peak workload. It is now kept near that sum (e973906).
- **Refusing one packet of an ask and granting the next is harmless.** Tokens pay for a server's oldest packets, so with mixed sizes they paid for the wrong ones, and the floor fell to 88%.

## More of the desk

Asks are rationed, so sending more servers to the desk makes asks longer rather than more frequent. Simulator, peak workload, means of six seeds of 12 s. Each row includes those above it.

| step | shortfall | worst busy group | asks a second | commit |
| --- | --- | --- | --- | --- |
| Slices from 45 arrivals a second, more on caps with few | 0.138% | 2.3% | 17,200 | 8bc4d22 |
| From 120 | 0.112% | 2.1% | 19,000 | |
| An overdraft no longer waits for an old debt | 0.089% | 1.6% | 19,200 | |
| Up to 20 ms more patience | 0.070% | 1.5% | 19,200 | |
| From 140; book 45 ms ahead, not 60; a thin level falls after 1 s | 0.061% | 1.7% | 19,300 | 8f19e9a |
| Ask for the newest packets; a slice from 3 MB/s | 0.057% | 1.4% | 19,100 | ccdd063 |

Twenty more seeds then broke the floor twice with no fault, at 83.9% and 87.5%. The desk's estimate had stayed high after a move, so it idled on a share that others lacked. It now forgets all
but the last half second when it idles on a full cap. On 36 seeds of 20 s the floor was then at least 94.0%. Dividing a full cap by each claim's noise, rather than in proportion, was built for the same
misses, and gained nothing (96.5% against 96.7% on average). A longer patience for noisy estimates cost a tenth more shortfall, and by chance exposed a lost timer, with which a desk kept 15% of a cap for good.

More of the desk cost recovery time, which only real machines showed. After 200 Mbps moved from 4 dead servers to 90, half of those stayed at the desk, and its first burst came back as a hole every second. Recovery
rose from 350 to 2,357 ms. In the simulator, with 1.4-3.4 ms round trips:

| step | the four dead | the four alive | shortfall at peak |
| --- | --- | --- | --- |
| ad4ceb5 | 2,281 and 1,255 ms | 88 and 17 ms | 0.056% |
| Pace the desk slower by its tokens' life | 594 and 542 ms | 34 and 18 ms | |
| Also, slices from 45 arrivals a second on dense caps | 331 and 327 ms | 14 and 12 ms | 0.059-0.060% |

The overdraft was a plain bug, found by tracing the largest single loss: a loose group's whole slice stood still for 250 ms. Loose groups had three times the shortfall of strict ones, and we had not asked why.

| tried | result |
| --- | --- |
| Slices only from 400 or 1,500 arrivals a second, with the old asks | 0.155% and 0.230%, with floors of 58% and 65%. We put that down to the idea and moved on. It was a bug, which real processes then hit at the shipped setting with 54%: asks went on from the oldest packet, fell behind, and named only packets about to be dropped |
| From 400, with the new asks | no less shortfall, 22,200 asks a second, and slower recovery |
| Hand out 100.6% of a full cap | 0.107% against 0.112%. Losses come in lumps of over 1% of a second, so this would only leak |
| Three times the burst depth | 0.104% against 0.112%, but recovery p99 rose from 860 to 1,400 ms |
| On paths of 40 ms or more, slices from a quarter of the usual rate | kept: with 90 servers on such paths, the floor rose from 90.5% to 91.9%. A token may be used at any time within a round trip, so the guard loses that much of each second |
| Patience that follows how long servers gather their asks | worse (0.097% against 0.085%), with 60% more messages |

## Trains that nothing carries

Most of the floor's remaining misses have trains of twenty 9,000-byte packets on a 10 Mbps cap. One train is a seventh of a second's worth, and there are pauses of 400 ms with no packet at all.
A model of one central shaper, with the same strict cap and no network, shows how often 5 s of such traffic has a second under 90%:

| load | holds 262 ms, 8 ms of burst | 50 ms of burst | 100 ms or more |
| --- | --- | --- | --- |
| 1.3 | 58% | 51% | 99% |
| 2 | 7% | 7% | 100% |
| 3 | 0.2% | 0.3% | 100% |

So most of these misses do not come from sharing the cap, and a deeper burst makes them worse. A longer hold would mend them, and is ruled out at 300 ms. We have no proof that no policy could do better.

Packets between two groups have [their own page](two-caps.md).
