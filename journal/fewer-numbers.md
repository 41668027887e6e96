# Fewer tuned numbers

## The problem

`policy/tuning.h` had grown from 106 numbers to 197. Most were added for one case, and nobody knew which still mattered after shards, slices in advance and the new fairness.
The aim was 140. **It has 151.** Of the 46 that went, 14 went with a rule or a part of one. The other 32 were the same idea as another number, or follow from others.

## The method

A throwaway build of `47080383` read each number from the environment. About 60 changes were switched on together, and each test that failed was bisected for the change that caused it. That took two minutes.

**The tests alone were a poor guide.** They passed with changes that raised the asks by half, or doubled a shortfall. So each change was also played alone on 10 to 40 schedules of the shape that it was written for, beside the same seeds without it.
Most changes leave most schedules exactly as they were, so a few pairs that differ say much. All figures here are simulated.

## Rules that went

| rule | without it |
| --- | --- |
| A pool under 5% of its cap was for light addresses alone | **Better:** 39 to 63% less shortfall in the 21 schedules that it touched, and light addresses got as much. 9 to 16% more asks |
| Shares could move freely only from 200 ms after a cap turned full | Floors on long paths rose by 0.6 points with one cap, and fell by 0.2 with two |
| A cap under half load had no limit on churn | Two of 60 schedules changed, by 0.1 points |
| Reports of over 130% made a cap full though the asks did not bear them out | Six changed, by −0.3 to +1.8 points |
| Two bounds on the credit to ask for excess | Nothing: one refusal ends the credit, and the window bounds the asks |
| A server stayed too far for tokens for 300 ms | Floors rose by 0.2 points in six |
| Probes were ten answers' time apart | Nothing, since a slice that is all makes none on a long path |
| A report counted as three asks in the window | Nothing |
| The mean of the owner's backlog, and plans that were spaced by it. Advice now goes by the peak | A bystander's emptiest second under overload: 92% for 88% beside 80 ceilings, and **81% for 84%** beside a flood on an owner eight times too slow |
| Three gains of `JointWeight`. The weight is multiplied by the pool's use | Floors of 95.05% for 94.90% in the twelve hardest cases |

## Numbers that were one idea

| now | were also |
| --- | --- |
| `kUsualStall` | the shortest average, the block for noise, the time for a lump's growth, the longest catch-up |
| `kBatchSpan` | a pool's burst, the shallowest lane with room, the window's memory |
| `kSilence` | a flap's silence, the gap between signs of life, half of a long silence |
| `kFarRoundTrip` | half of the slow round trip that is too far, and of the longest backlog |
| `kLoadProof` | the proof of a surge, half of that of a full cap |
| `kFloorMargin` | the largest hole, the slice that is watched |
| `kFewestLumps` full packets | the bytes and the rate that a pool keeps for light addresses |

The rest were pairs, such as the two lengths of a pulse. Where values differed, by up to a factor of three, the change was played like a deletion.

## Rules that are missed

| switched off | what misses it |
| --- | --- |
| Probes by a server with a slice | 63% more shortfall, and 2.5 points of a floor |
| Fewer copies of a frame on a short path | A third more datagrams |
| Asking for a train in runs | 39% more asks |
| A buffer for light addresses in a modest pool | They lose up to a third |
| Lumps of buffer for fair packets | A light address in jumbo trains gets 88% for 95% |
| The widest margin of a thin slice; the rule for rough lumps | 5 to 6% more shortfall at peak, each, in two runs |
| The limit of a flow between two caps | A second of 86% for 96% |
| One queue of 3 ms at every slice; four lumps in a lane; 64 frames in flight; one bound on what is asked for | Loss under the cap, or a floor, in a story test each |
| **The hand-over of a cut flow's demand** | It passed every test and 850 schedules, and was deleted. A redraw then showed one flood in eight swinging between slices and the pool for 1.5 s. `d0ec75e7` restored it |

Spacing plans by the backlog's peak would have kept the 84% above. But where nodes stall for up to 60 ms, it took the peak's shortfall from 0.87 to 1.02%, and its delay from 45 to 57 ms.

## What overload still needs

The brake had gone already. These are a thin bystander's emptiest seconds, with an owner whose code has a fixed price, after the first batch of deletions. The first column is one run, and the others three.

| | 80 full ceilings, owner 6 times as slow | one flood, 5 times | one flood, 8 times |
| --- | --- | --- | --- |
| all on | 92% | 94 to 95% | 80 to 83% |
| no window on asks | 20% | 79 to 83% | 62 to 82% |
| no backlog gauge | 39% | 93 to 95% | 50 to 58% |
| a frame gap that ignores the backlog | 56% | 94 to 95% | 81 to 82% |
| and the round trip too | 24% | 95% | 80 to 83% |
| no thinning of asks | 92% | 93 to 94%, and twice the shortfall | 45 to 80% |

So all four stay.

## Floors that were mended

| how it showed | cause | mend, and its gain by itself |
| --- | --- | --- |
| Switching `JointWeight` off changed next to nothing, and 3 of 100 pairs of full caps missed the floor on short paths | A merge had lost the call that counts an unused token as idle time | The call is back. Those three got 85 to 88%, and then 88 to 95% |
| One such cap stayed at 73% on a path of 30 ms | The weight was not judged on long paths, where every pool idles for its round trip | It allows for that time: 93%. It is judged there only if a flow under one cap can take the share, or thin shared flows lost 0.8 points |
| A server's second silence left a second of 85% in 2 of 100 cases | Its asks had drawn the cap into the pool. When they stopped, the pool was cut, and nothing came free until the lost tokens were written off, 190 ms later | That time counts as the cost of the move, so the others use the pool meanwhile. The 16 worst of 100 went from 85 to 97%, to 92 to 99% |
| Four thin flows at 110% had a second under 90% once in 100 to 300 stories | A flow that lost its slice was missing from the pool's estimate after 50 ms, and the cap read 81% | Its rate is added to the estimate. That mended the one failing story of the test's 80. How often the miss remains was not measured |
| `storms` 329 had a second of 87% | Far servers held 3% of the cap, and more in each lull, in slices too thin for their jumbo packets | They get no such slice. Of 18 redraws 3 missed, and now none. Asking for more in place of that left 2 |
| `ceilings` 193 had 87% | A ceiling's jumbo packets lost each opening of the group's guard to huge trains, as only packets of a cap with next to no queue went first | Any with a shorter queue do. Of 18 redraws 7 missed, and all now have 95% |
| A packet waited 308 ms | The longer queue of a shard that is about to move passed for that of huge trains | It is bounded by the longest hold |

These were tried for two full caps on a path of 30 ms, as switches of a line or two in the throwaway build. **One such case in ten still misses the floor,** nearly always with jumbo packets.

| tried | result |
| --- | --- |
| Thin shared flows stay in the pool | 2 misses for 8 in the 24 hardest cases, but 5 for 5 in 50 new ones, and a story test fell from 97 to 91% |
| Lumpy shared flows stay in the pool | One case rose from 91 to 98%, and a story test missed its floor |
| A short queue for asks that need another shard too | 9 misses for 8 |
| Such tokens live 100 ms longer | 7 for 8, and a new miss on a short path |
| No ask where both caps give the server a slice | No gain |

## The result

A peak of 1.5 Gbps on 48 servers with one moving cap, batched reads and stalls of up to 15 ms, on seeds 662001 to 662004. The second column also has other work of the same hours, but not prompt tokens.

| | `47080383` | after both batches |
| --- | --- | --- |
| shortfall, % | 0.210, 0.292, 0.209, 0.197 | 0.251, 0.254, 0.209, 0.185 |
| smooth delay p99, ms | 10.0, 15.1, 9.7, 10.2 | 10.2, 14.6, 9.7, 10.2 |
| the moving cap's emptiest second, % | 99.4, 99.1, 99.1, 99.5 | **98.4**, 99.3, **98.4, 98.3**. The first batch alone gave 98.6 to 99.1 on those three seeds; no single change was found to cause it |

Eight real CUBIC downloads on a path of 20 ms got 96.4 and 96.5 Mbps of 100 before, and 96.4 and 96.3 at `9948a69a`, in alternate runs on a busy machine.
Of 1,000 new schedules at that commit, 200 each of them with two full caps, pulses and a flapping server, [one](bugs/flapping-server.md) missed a floor without huge trains.

## Wrong guesses

- That a rule which can be switched off without harm is useless. `JointWeight` was broken.
- That a gain on the hardest cases of one sample is a gain. Part of it was their bad luck, which any change redraws.
- That 850 schedules clear a rule. None of them had the flood that the hand-over was for.
