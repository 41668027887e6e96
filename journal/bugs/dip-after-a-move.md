# dip-after-a-move: a full cap paused once a second

**Mended for the most part,** by the last variant of pacing below.

**How it showed.** At peak, the move from 4 servers to 90 often took about 2,030 ms to recover on `077c455`, and under 20 ms on `0f7d257`.
The auditor counts until the last short window under 90%. Here a window is 90 ms, so a pause of 9 ms is enough.

## The cause

A plot of the bytes forwarded, less the cap's worth, showed steps of 5 to 15 ms at whole seconds after each move and each stall.
A pool opens with a burst of 6 ms. A second later its guard stops it for that long, plus the time that tokens take to be used, plus the guard's margin.
The bucket refills meanwhile, so a new burst follows, and the pause returns every second. It is about as long as the auditor's limit, so `077c455` too has runs without a slow move.
Which change after `0f7d257` tipped it over was not found.

## Pacing

A second token bucket in the `Shaper` foresees the pause from the meter's log, and slows the share by 4% beforehand. It serves pools and slices alike, and adds no tuned number.

Variants were simulated on the groups of the peak workload that are offered over 90% of their cap (seeds 61001 and 61002, 8 s). "Busy" is `--stall-ms 10 --delay-ms 0.5 --jitter-ms 1 --timer-ms 1`.
The last two rows were measured on later commits than the others.

| variant | shortfall of those groups, %: 61001, 61002, 61001 busy | recoveries over 1 s in the three |
| --- | --- | --- |
| None | 0.374, 0.348, 0.469 | 6 |
| Pools and slices, slowed by 5% | 0.421, 0.389, 0.527 | 1 |
| Pools alone, 4% | 0.414, 0.390, 0.515 | 1 |
| Both, 4%, ignoring pauses of 24 packets | 0.377, 0.369, 0.467 | 5 |
| The same for 4 packets | 0.390, 0.372, 0.503 | 1 |
| That, but only while the last second was 96% full | 0.414, 0.378, 0.494 | 1 |
| Instead, ignoring pauses of 4 lumps, and off while 20 ms of tokens are on their way | 0.366, 0.363, 0.474 | 2 |

With 4 packets, two tests of two full caps failed, with 91.9% and 92.3%. Probably a share that idles by itself never reaches the pause, so slowing it only loses bytes.
The condition of 96% mends those, if barely, but leaves the pause that comes one second after traffic starts.
The last variant mends that too, but `Scripted.ServersThatAreAloneWithSmallSlicesFitACapThatWasCut` got 85.5%.

That was an older fault, which pacing only uncovered. A flood of jumbo packets at 50 times a 10 Mbps cap reaches the pool's estimate in lumps, so the estimate sank to 17 times. The chance to pass was then three times too high,
and the flow looked dense enough for a slice. The next plan took that back. Each such cut cost the pool 11 ms, ten times a second. Now no flow counts as passing more than the whole cap.

## A wrong guess, which still found waste

On four cores, delay also peaked at each whole second of the wall clock, when all servers collect their usage. Since `0f7d257`, that went through two records of 48 bytes for every cap, idle or not.
With 30,000 groups a collection took about 3 ms of each control thread. It now compares 8 bytes for an idle cap, and looks at losses only if there were new ones.
That alone did not mend the dip, and its time was not measured again. A test's collection touches 121 bytes a group, against 298.

## On real processes

`lab generate --case move`, on 32 cores that ran nothing else, alternately. Every promise held. First 12 s each of seeds 834201 to 834203, before the condition of 96%. The machine's host was busy during the third.

| build | recoveries from 4 servers to 90, ms | shortfall, % | smooth delay at p99, ms |
| --- | --- | --- | --- |
| `077c455` | 19, 15; 1,946, 1,955; 2,234, 2,090 | 0.209, 0.185, 0.271 | 35, 15, 37 |
| Cheaper collection | 2,025, 2,012; 20, 2,027; 2,177, 2,187 | 0.204, 0.156, 0.206 | 41, 16, 34 |
| And pacing | 12, 17; 17, 14; 129, 144 | 0.224, 0.184, 0.176 | 40, 14, 18 |
| Also the monitor at niceness 10, and no spreading of smooth pools' bursts | 1,015, 10; 0, 0; 16, 12 | 0.204, 0.215, 0.193 | 34, 30, 14 |

Then 18 s each of seeds 834301 to 834303, on a quieter host. "After" has pacing with the condition of 96%, and other changes too, such as a cheaper owner and the tracing of kernel queues.

| figure | `077c455` | after |
| --- | --- | --- |
| the worst recovery from 4 servers to 90, ms | 18, 21, 17 | **373**, 12, 20 |
| from none to 4 | 2,305, 2,129, 2,476 | 1,009, 3, 953 |
| from 90 to 4 | 42, 36, 39 | 76, 38, 22 |
| recovery of all groups at p99, ms | 3,248, 3,098, 3,032 | 986, 1,069, 975 |
| shortfall, % | 0.201, 0.222, 0.179 | 0.205, 0.222, 0.205 |
| smooth delay at p99, ms | 12.5, 13.8, 27.6 | 12.3, 12.0, 14.8 |
| CPU of the servers; of the allocators, s | 279, 272, 273; 30, 29, 29 | 294, 289, 288; 28, 27, 27 |

The move of 373 ms and the recoveries of about a second were not traced.

## What is left of shortfall and delay

Caps that are offered over 110% have 89 to 100% of the shortfall, and lose 0.8 to 0.9% each. Half or more of it falls in the first second after a start or a move.

- Raising the bar for a slice from 600 arrivals a second to 2,000 lowered the simulated shortfall of full groups from 0.42 and 0.39% to 0.35 and 0.31%, since fewer shares change hands.
  On a path of 6 ms it raised shortfall, and the median delay from 6 to 10 ms. It was not kept.
- A pool burst of 10 ms, and no spreading of smooth bursts, each changed shortfall by under 0.03 points and delay at p99 by under 2 ms.

## The final form, against the release

`c6fcfd5d` has the last variant of pacing, and also the [cheaper owner](../cheap-asks.md) and the tracing of kernel queues. Both commits ran alternately on 32 cores that ran nothing else.
The peak with `move` ran for 24 s, on seeds 918201 to 918203, and every promise held.

| figure | `077c455` | `c6fcfd5d` |
| --- | --- | --- |
| the worst recovery from 4 servers to 90, ms | 21, 2,011, 21 | 17, 11, 20 |
| from 90 to 4 | 42, 55, 78 | 47, 44, **896** |
| recovery of all groups at p99, s | 2.0, 4.4, 4.5 | 1.0, 3.5, 4.2 |
| shortfall, % | 0.226, 0.210, 0.205 | 0.218, 0.200, 0.227 |
| smooth delay at p99, ms | 14, 37, 16 | 13, 43, 16 |
| the busiest allocator, cores | 1.38, 1.54, 1.47 | 1.31, 1.46, 1.37 |
| 2,000 full caps of 1 to 5 Mbps on 16 servers: shortfall, % | 4.2, 5.0, 4.6 | 2.7, 3.1, 4.3 |
| their emptiest second, % | **58, 49, 25** | **74, 72, 51** |

The owner's thread was full in all six runs of the 2,000 caps. Recovery at p99 gained much less than with the earlier variant. That may be because pacing is off while 20 ms of tokens are on their way, but it was not traced.

CUBIC downloads under a cap of 100 Mbps, in Mbps, where one HTB shaper gave 96.5. Each ran for 4 s, on four cores of a busy machine, on seeds 77101 to 77103.

| flows, round trip | `077c455` | `c6fcfd5d` |
| --- | --- | --- |
| 1, 0.4 ms | 95.9, 95.2, 95.8 | **93.2, 93.8,** 95.3 |
| 8, 0.4 ms | 96.2, 95.3, 96.3 | 95.8, 96.1, 96.1 |
| 1, 21 ms | 79.0, 92.1, 91.8 | 89.7, 89.3, 83.0 |
| 8, 21 ms | 92.4, 94.9, 95.3 | 93.4, 94.2, 94.0 |

So a lone flow on a short path may have lost 1.5 points. Another address of the group lost pings in 6 of the 12 measurements, at most 1.4% of them, against 1 of 12 before.

## Still open: the move back, and a move from dead servers

[At peak](../floor-costs.md#the-fixes-after-040), the last dip after the move from 90 servers to 4 mostly comes 1 to 2.9 s later, on 0.4.0 and since. The group's whole seconds keep 97%.
After its four servers had died, recovery took 0 to 192 ms on 0.4.0 and 0 to 332 ms since, in six moves each. The 992 ms of an earlier run did not repeat.

With batched reads but no stalls, the simulator recovered at once from every such move, on three seeds of each. With stalls of up to 15 ms it misses both targets: see `RecoveryKnownIssue.*`.
So the dips probably come from nodes that wait for a core, and not from a share that returns late. That was not traced on real processes.

**In the simulator, the cap never leaves its pool.** Each of the four servers reads 7,500 packets a second in about 430 batches, which count as a thin flow's arrivals. A cap that does not move has such dips too, in 4 of 12 seeds.
Any stall of the owner of over 10 ms takes a tenth from a window of 100 ms. Dead servers hold no slice there, so nothing returns late.

**Tried: counting such a flow by its packets,** so that it gets a slice. These are 24 seeds of the tests' scene.

| move | recovery, ms: in the pool, as now | with slices | shortfall, %: now; with slices |
| --- | --- | --- | --- |
| 90 servers to 4 | 0 to 24 in half of the seeds, and up to 2,865 | 50 to 111 | 0.93; 1.17 |
| 4 to 90 | 0 in 18 seeds, and up to 1,170 | 24 to 28 in 18 seeds, and up to 1,081 | 0.39; 1.22 |
| 4 dead ones to 90 | 0 in 18 seeds, and up to 2,145 | 98 to 163 in 18 seeds, and up to 1,549 | 0.54; 3.61 |

Slices end the late dips of the first move, but miss its target of 25 ms in every seed, and each move loses more bytes. It was not kept.
