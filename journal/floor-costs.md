# What the fixes to the floor cost

`0f7d257` is the release before them, `e2c5f63` has the first round, and `3436fe7` nearly all. That last was built with lines for tracing, which were switched off.

## TCP

    scripts/bench-tcp --seconds 3 --flows 1 64 --seed SEED

Seeds 81001 to 81003, in two series of alternate runs on four cores, while other work filled the machine. Figures are goodput in Mbps unless the row says otherwise.

| run | `0f7d257` | `e2c5f63` | `0f7d257` again | `3436fe7` |
| --- | --- | --- | --- | --- |
| 1 cubic, round trip 0 ms | 96.2, 94.7, 93.1 | 95.7, 89.2, 96.2 | 93.6, 88.8, 95 | 96.4, 94.8, 96 |
| 1 cubic, round trip 0 ms, delay p50 in ms | 169.3, 4.9, 5.5 | 13.1, 69.8, 21.6 | 1.5, 4.5, 5.4 | 161.4, 3.1, 142.9 |
| 64 cubic, round trip 0 ms | 96.1, 96.3, 96.2 | 95.4, 96.2, 96 | 96.5, 96.2, 96.2 | 95.9, 95.7, 96 |
| 1 bbr, round trip 0 ms | 96.5, 96.3, 96.6 | 96.5, 96.5, 96.4 | 96.5, 96.5, 96.4 | 96.2, 96.2, 96.2 |
| 1 bbr, round trip 0 ms, delay p50 in ms | 24.4, 8.2, 24.8 | 16.7, 13.7, 7.5 | 11.6, 14.4, 7.9 | 8, 10.4, 15.3 |
| 64 bbr, round trip 0 ms | 96, 96.2, 95.7 | 95.7, 96.3, 95.6 | 96.3, 96.5, 95.9 | 96.7, 96.3, 97 |
| 1 cubic, round trip 20 ms | 85.8, 84.4, 95.9 | 96.2, 89.5, 73.8 | 90.3, 86.7, 92 | 91.1, 93.7, 68.1 |
| 1 cubic, round trip 20 ms, delay p50 in ms | 5.4, 3, 10.2 | 113.8, 1.4, 1.2 | 2.9, 1.3, 3.9 | 1.6, 5.3, 0.4 |
| 64 cubic, round trip 20 ms | 93.2, 96.6, 95.2 | 95.3, 96.4, 95.9 | 95.5, 95.6, 96.2 | 93.6, 96.4, 95.6 |
| 1 bbr, round trip 20 ms | 96.5, 91, 92.5 | 96.2, 93.1, 95.8 | 95.3, 96.1, 94.6 | 94.6, 94.8, 96.3 |
| 1 bbr, round trip 20 ms, delay p50 in ms | 60.2, 4.6, 3 | 54.9, 2.3, 0.8 | 3, 43.3, 4 | 4.1, 0.5, 52.7 |
| 64 bbr, round trip 20 ms | 95.9, 96.7, 95.6 | 96.6, 96.8, 96.8 | 96.4, 96.9, 97.1 | 96.8, 96.2, 96.9 |
| a UDP flood on the same server, % of the cap | 16.2, 28, 68.7 | 19.2, 33.1, 33.3 | 89.2, 6.1, 38.7 | 24.6, 55.6, 20.3 |
| a UDP flood on another server, % of the cap | 38.1, 14.2, 18.4 | 17, 19.5, 52 | 29.5, 17.8, 0.1 | 38.2, 35.4, 21.1 |
| a UDP flood on all servers, % of the cap | 42.1, 43.2, 40.5 | 36.6, 49.9, 35.1 | 42.5, 20.5, 46.2 | 51.1, 55.4, 40.8 |

No harm stands out from the noise, which is large for a lone flow and beside a flood. Two things may be real:

- A lone CUBIC flow with a round trip of 20 ms got 74 and 68 Mbps once each after the fixes, and never under 84 before.
- A lone flow whose segments come in trains lives on the pool, and fills its queue of 240 ms. That happened on each commit while the host was busiest, in 2 of 3 runs of the last. In 32 alternate downloads on a quieter host it happened to neither.

[The lone flow's poor seconds](bugs/burst-returns-as-a-hole.md) remain.

## The peak workload, simulated

    scripts/bench peak --simulate --seconds 10 --seed SEED

Seeds 101, 102 and 103.

| figure | `0f7d257` | `e2c5f63` | `3436fe7` |
| --- | --- | --- | --- |
| shortfall, % | 0.099, 0.087, 0.094 | 0.110, 0.103, 0.095 | 0.115, 0.106, 0.095 |
| loss under the cap, % | 0.000, 0.001, 0.009 | 0.000, 0.000, 0.007 | 0.000, 0.000, 0.007 |
| delay of smooth caps, p99, ms | 7.9, 7.3, 7.9 | 7.8, 7.4, 7.9 | 8.1, 7.4, 7.9 |
| of the worst busy one | 28, 21, 27 | 28, 22, 29 | 29, 21, 26 |
| of lumpy caps that are full | 156, 209, 188 | 156, 209, 188 | 156, 213, 188 |
| unfairness between servers, points | 18, 36, 32 | 21, 37, 37 | 22, 42, 31 |

Shortfall rose by up to 0.02 points, and its target is 0.25%. Delay is unchanged.

## The peak workload on real processes

    scripts/bench peak --seconds 20 --seed SEED --program PROGRAM

Seeds 88201 to 88203, alternately, on an idle machine of 32 cores, and all judged by 8c13863.

| figure | `0f7d257` | `8c13863` |
| --- | --- | --- |
| verdict | held, held, held | **broke, broke**, held: [drops under the cap](bugs/quiet-cap-drops-at-peak.md) |
| the emptiest second of a full cap, % | 95.1, 95.6, 96.9 | 95.3, 93.8, 97.0 |
| shortfall, % | 0.182, 0.149, 0.145 | 0.178, 0.171, 0.140 |
| loss under the cap, % | 0.011, 0.006, 0.013 | 0.013, 0.004, 0.008 |
| delay of smooth caps, p99, ms | 45, 13, 13 | 38, 16, 16 |
| control traffic, MB/s | 7.1, 7.4, 7.2 | 7.4, 7.8, 7.6 |
| the servers' CPU, s | 279, 286, 301 | 291, 304, 311 |
| the largest server, MB | 51, 52, 51 | 62, 62, 62 |

## The second round

"Before" is main as it was before that round's changes to the planner. "After" has them, but for the last two small ones to pulses. No seed had been played before, and both builds played the same.

| schedules | runs | missed a floor before | after | mean of the emptiest seconds, % |
| --- | --- | --- | --- | --- |
| Two full caps, 10 to 40 ms apart from the owner and back | 200 | 35, down to 76% | 11, down to 84% | 93.0; 94.5 |
| Two full caps on a short path | 150 | 0 | 0 | 97.7; 97.9 |
| One flow on a path that turns long and lossy | 100 | 2, down to 75% | 2, down to 84% | 94.7; 96.0 |
| Smooth traffic beside trains | 150 | 1, at 77% | 0 | |
| Pulses, after [the last change](bugs/pulsed-flood.md) | 300 | 1, and 4 held a packet too long | 0 | |
| `shapes`, from 95000004 | 600 | 9 | 5 | 98.5; 98.6 |
| `ceilings`, from 92000000 | 200 | 0 | 0 | 97.9; 98.0 |
| `loads`, from 93000000 | 160 | 0 | 0 | 97.6; 97.6 |
| `storms`, from 94000001 | 200 | 0 | 0 | 97.6; 97.6 |

In the last three rows "before" is `4214c7f`. The difference in `shapes` includes other fixes, to owners that stall. No strict second held over 100.2%.

The simulated peak workload, seeds 101 and 102, with the command above:

| figure | `c3a6c84` | after |
| --- | --- | --- |
| shortfall, % | 0.115, 0.106 | 0.113, 0.105 |
| delay of smooth caps, p99, ms | 8.1, 7.4 | 8.2, 7.2 |
| bytes of slice messages, MB/s | 7.6, 7.1 | 7.9, 7.3 |

### On real processes

    scripts/bench peak --seconds 20 --seed SEED
    scripts/bench moves --only move --seed SEED
    scripts/bench-limits --servers 96 --groups 30000 --only 'PUT|eplace'

Seeds 92001 to 92003, which nobody had played, alternately on an idle machine of 32 cores. Each commit judged its own runs. The columns differ by all the fixes of that round, not only those to the floor.

| figure | `4214c7f` | `f27e446` |
| --- | --- | --- |
| peak: verdict | held, held, **broke** (one floor of 84%, while the machine's own host kept its cores waiting five times as long as in the other runs) | held, held, held |
| shortfall, % | 0.155, 0.153, 0.231 | 0.172, 0.169, 0.178 |
| loss under the cap, % | 0.004, 0.003, 0.015 | 0.001, 0.003, 0.003 |
| delay of smooth caps, p99, ms | 14, 15, 47 | 23, 34, 17 |
| control traffic, MB/s | 7.9, 7.7, 7.2 | 8.3, 8.0, 7.6 |
| the servers' CPU, s | 292, 290, 265 | 288, 291, 283 |
| the largest server, MB | 62, 62, 64 | 63, 63, 64 |
| move: verdict; the worst recovery, ms | all held; 2,045, 1,964, 2,230 | all held; 2,038, 18, 19 |
| the largest `PUT`, or its replacement: a bystander's emptiest second, % | 96.5, 94.2, 97.5 | 97.9, 97.9, 93.2 |
| 24 of them at once: the same | 96.2, 95.6, 95.2 | 94.1, **83.5**, 95.5 |
| leases lost in all of these | 0 | 0 |

So the round cost about 0.02 points of shortfall, 4 to 6% more control traffic, and probably some delay at peak. In the second of 83.5%, 96 servers on 32 cores were following three such writes at once. It was [traced later](bugs/large-write-starves-shared-cores.md).

### TCP

On four servers and two busy cores, two alternate runs each of `scripts/bench-tcp --seconds 3 --algorithms cubic --only downloads`:

| run | `0f7d257` | after |
| --- | --- | --- |
| 64 flows, round trips of 0 and 20 ms, Mbps | 95.8 to 96.2 | 95.3 to 96.4 |
| 1 flow, 0 ms, Mbps | 96.3, 93.9 | 95.9, 93.6 |
| 1 flow, 20 ms, Mbps | 84.6, 87.2 | 96.3, 83.2 |
| 1 flow's added delay in those four runs, p50, ms | 16, 2, 1, 1 | 46, 6, 61, 0 |

**Beside a flood on another server.** An independent tester found a flow's part of the cap halved: medians of 34% before and 17% after, lower in 8 of 9 pairs. That did not repeat:

| runs, in % of the cap | `c3a6c84` | after |
| --- | --- | --- |
| The tester's command, seeds 11 to 14, alternately | 20, 55, 22, 19 | 13, 20, 23, 54 |
| That case alone for 3 s, 22 and 17 runs on three sets of cores | median 18, from 4 to 55 | median 19, from 4 to 51 |

Most runs of either build get about 18%, and some about 50%. Undoing the filter for pulses without a slice, the follow-up of rough reports, or the forgetting of addresses left both kinds, in five runs each. So nothing was undone.
Both builds mostly miss the target of 40%, and why a run falls on one side was not traced.

## The third round

"Before" is `f27e446`. Both builds played the same seeds, on which nothing was tuned. The figure is the emptiest second of each simulated run.
All but the last two rows, and the TCP runs, were measured before [one change to hops](bugs/hopping-demand.md#short-paths-and-dense-flows) was undone.

| schedules | runs | under 90% before | after | mean, % |
| --- | --- | --- | --- | --- |
| Pulses of 2 to 200 ms from a small group, on paths of up to 36 ms | 200 | 13, down to 77% | 1, at 89.6% | 96.3; 97.8 |
| Pulses of 18 to 39 ms on a flow between two full caps, 40 ms | 66 | 11, down to 75% | 0 | 93.1; 98.8 |
| Random pulses on such a flow, up to 38 ms | 100 | 20, down to 79% | 6, down to 78% | 93.3; 95.1 |
| Such a flow after a flood, 20 and 40 ms | 48 | 8, down to 84% | 0 | 92.9; 96.2 |
| Two full caps, 10 to 38 ms | 150 | 4, down to 84% | 3, down to 88% | 94.8; 95.4 |
| Demand that moves every 80 to 900 ms, caps of 10 to 150 Mbps | 150 | 22, down to 71% | 16, down to 80% | 93.2; 94.8 |
| The same, 250 to 400 Mbps | 12 | 4, down to 34% | 0 | 83.0; 95.6 |

### TCP

    scripts/bench-tcp --seconds 3 --servers 4 --flows 1 64 --algorithms cubic --seed SEED

Seeds 1 to 3, alternately, on four cores of a host so busy that the central shaper got as little as 60 Mbps. "After" lacks the changes for dense hops and for backlogs.

| run | before | after |
| --- | --- | --- |
| 1 flow, 0 ms, Mbps | 96.1, 91.3, 93.0 | 90.6, 88.6, 83.5 |
| 64 flows, 0 ms | 96.4, 96.1, 98.2 | 96.0, 95.7, 96.7 |
| 1 flow, 20 ms | 48.8, 38.6, 93.3 | 57.4, 94.7, 63.7 |
| 64 flows, 20 ms | 95.6, 92.0, 93.1 | 95.0, 94.9, 91.2 |
| Beside a flood on the same server, % of the cap | 0, 2.4, 0.5 | 0.2, 9.6, 0.4 |
| On another server | 26.9, 7.6, 11.9 | 7.8, 27.7, 4.3 |
| On all servers | 23.8, 10.3, 43.4 | 13.6, 16.1, 38.1 |

The first row was lower in each pair, so it was run twelve more times with all changes: 90.2 to 96.6 before, with a mean of 94.8, and 92.4 to 96.6 after, with 95.4.
Its median added delay was 17 ms before and 22 after. Nothing was mended for a lone flow, or for one beside a flood.

### On real processes

The three commands of the second round, on seeds 93001 to 93003, which nobody had played, alternately on an idle machine of 32 cores. In the first run of `f6ad286` the machine's own host kept its cores waiting for 183 s in all, against 5 to 13 s in the others.

| figure | `f27e446` | `f6ad286` |
| --- | --- | --- |
| peak and move: verdicts | all held | all held |
| the emptiest second at peak, % | 96.7, 95.7, 95.3 | 93.0, 95.7, 96.1 |
| shortfall, % | 0.164, 0.171, 0.211 | 0.307, 0.163, 0.188 |
| loss under the cap, % | 0.002, 0.002, 0.006 | 0.020, 0.002, 0.005 |
| delay of smooth caps, p99, ms | 14, 30, 92 | 107, 13, 28 |
| control traffic, MB/s | 7.5, 7.5, 8.9 | 6.8, 7.5, 8.8 |
| the servers' CPU, s | 295, 276, 303 | 244, 293, 310 |
| the largest server, MB | 64, 64, 63 | 70, 64, 64 |
| the move's worst recovery, ms | 19, 2,726, 20 | 3,000, 20, 2,549 |
| the largest `PUT`, or its replacement: a bystander's emptiest second, % | 94.5, 96.2, 98.0 | **79.0**, 93.5, 96.0 |
| 24 of them at once: the same | 93.6, 95.1, **86.5** | 90.5, 91.1, 91.6 |
| leases lost in those writes | 0, 0, 0 | **2**, 0, 0 |

In the two quiet pairs no cost stands out, unless it is 2 to 6% of the servers' CPU. The seconds under 90% come from [servers that wait for a core](bugs/large-write-starves-shared-cores.md).

## The fourth round

    scripts/bench peak --seconds 20 --seed SEED
    scripts/bench targets --only move --seed SEED
    scripts/bench-tcp --seconds 3 --flows 1 64 --seed SEED

Seeds 94101 to 94103, which nobody had played, alternately on a machine of 32 cores that ran nothing else. Each commit judged its own runs. The machine's own host was busy: "stolen" is how long it kept the cores waiting, in all.

| figure | `0f7d257` | `c1d4a0c` |
| --- | --- | --- |
| peak: stolen, s | 6, 20, 48 | 76, 25, 177 |
| verdict | held, held, held | held, held, **invalid** |
| the emptiest second, % | 95.5, 96.8, 93.2 | 94.6, 95.4, **5.6** |
| shortfall, % | 0.114, 0.141, 0.233 | 0.145, 0.162, 4.242 |
| of the worst busy group, % | 1.7, 2.2, 1.5 | 2.2, 2.1, 16.8 |
| loss under the cap, % | 0.004, 0.006, 0.036 | 0.004, 0.010, 3.118 |
| delay of smooth caps, p99, ms | 11, 32, 48 | 43, 42, 221 |
| recovery, p99, s | 2.3, 3.9, 5.4 | 6.5, 6.2, 8.7 |
| control traffic, MB/s | 7.3, 8.2, 7.3 | 7.4, 8.7, 5.3 |
| the servers' CPU, s | 279, 268, 256 | 250, 278, 248 |
| the largest server, MB | 52, 51, 52 | 66, 63, 75 |
| leases lost | 0, 0, 0 | 0, 0, 1 |
| move: stolen, s | 4, 12, 284 | 16, 4, 55 |
| verdict | held, held, **invalid** | held, **broke** ([a floor of 87.5%](bugs/jumbo-packets-under-the-cap.md)), **invalid** |
| the emptiest second of a full cap, % | 94.7, 94.2, **0.1** | 94.3, 94.0, **0.0** |
| recovery, the median move, ms | 15, 12, 2,894 | 2,059, 2,311, 1,968 |
| the worst move, ms | 15, 1,905, 3,000 | 2,525, 2,523, 2,041 |
| 1 CUBIC flow, Mbps | 95.1, 95.6, 95.6 | 76.3, 95.0, 95.4 |
| 64 CUBIC flows, Mbps | 96.4, 96.4, 96.3 | 96.3, 95.7, 95.8 |
| 1 BBR flow, Mbps | 96.4, 96.5, 96.3 | 96.4, 96.4, 95.6 |
| 64 BBR flows, Mbps | 96.6, 96.5, 96.5 | 96.1, 96.1, 96.4 |
| 1 CUBIC flow, round trip of 20 ms, Mbps | 93.0, 70.1, 82.8 | 92.9, 84.1, 89.9 |
| 64 CUBIC flows, round trip of 20 ms, Mbps | 96.3, 96.4, 96.5 | 96.3, 96.4, 96.5 |
| 1 BBR flow, round trip of 20 ms, Mbps | 90.9, 93.7, 96.4 | 95.8, 92.6, 93.9 |
| 64 BBR flows, round trip of 20 ms, Mbps | 96.2, 97.0, 96.4 | 96.4, 96.1, 96.4 |
| TCP beside a flood on the same server, % of the cap | 26.3, 27.0, 24.1 | 32.3, 42.7, 31.6 |
| on another server | 0.2, 0.1, 35.3 | 51.5, 13.9, 15.3 |
| on all servers | 43.5, 63.6, 47.6 | 51.8, 51.8, 51.8 |

Only the second pair had a like host. In it the fixes cost 0.02 points of shortfall, 10 ms of delay at p99, 5% of control traffic and 12 MB a server.
Recovery was slower in each valid pair, at peak and for the median move. One late dip under 90% makes a recovery seconds long, and whether the fixes or the host made more of those was not traced. Simulated, the move of seed 94102 recovers within 2 ms.
The host was quiet during TCP, but for 28 s in the last run of `0f7d257`. A lone CUBIC flow had one poor run on each commit.

## The fixes after 0.4.0

`97b6b3d6` and `d1b63b6b` ran in turn on 32 cores that ran nothing else, for 16 s each: `lab generate --case move` on seeds 730101 to 730103, and then `--case move-dead` on 730104 to 730106. Every promise held.

| figure | 0.4.0 | `d1b63b6b` |
| --- | --- | --- |
| shortfall, % | 0.139, 0.156, 0.162; 0.178, 0.152, 0.173 | 0.204, 0.226, 0.158; 0.230, 0.207, 0.179 |
| the emptiest second, % | 94.2, 96.4, 95.9; 96.7, 97.0, 94.5 | 96.8, 94.4, 95.4; 96.4, 96.7, 95.8 |
| smooth delay at p99, ms | 15, 12, 18; 13, 12, 15 | 16, 14, 18; 13, 12, 13 |
| recovery from 90 servers to 4, ms | 2,781, 0, 2,878; 964, 1,624, 175 | 950, 2,451, 1,979; 1,925, 61, 2,775 |
| the worst from 4 to 90, ms | 330, 0, 0; 192, 107, 73 | 25, 128, 9; 205, 332, 61 |
| CPU of the allocators, s | 48, 48, 53; 52, 52, 53 | 42, 46, 53; 51, 52, 52 |
| CPU of the servers, s | 250, 243, 253; 254, 255, 256 | 246, 249, 260; 261, 261, 259 |
| control traffic, MB/s | 13.2, 14.7, 17.4; 18.2, 18.2, 18.5 | 13.5, 14.7, 17.6; 18.3, 18.4, 18.9 |

Memory did not change. The servers took about 2% more CPU, and shortfall rose by 0.04 points.
The simulator showed no such rise on the first seed (0.080% before, 0.074% after), which pointed to [the slice threads' priority](bugs/late-servers-swamp-their-owners.md). These runs of `e9419e52` differ only in that:

| slice threads that raise their priority | shortfall with `move` on 730101, 730102, 730104 and 730105, % |
| --- | --- |
| All, as in 0.4.0 | 0.133, 0.217, 0.157, 0.148 |
| None, as in `d1b63b6b` | 0.168, 0.249, 0.204, 0.167 |
| The receiving thread, which was kept | 0.142, 0.297, 0.165, 0.144 |

The host was busy during the second seed, and most in its last row.

## The round's fixes together

Release 0.4.0 and the new code ran in turn on 32 cores that ran nothing else. Each cell has the runs of three seeds.

The peak is `lab generate --case move --seconds 16` on seeds 931101 to 931103, with `3d890609`, in two series. The host was busy during the first seed of the first.

| figure | 0.4.0 | new | 0.4.0 again | new again |
| --- | --- | --- | --- | --- |
| Shortfall, % | 0.22, 0.12, 0.18 | 0.48, 0.20, 0.22 | 0.16, 0.13, 0.15 | 0.14, 0.15, 0.23 |
| The emptiest second, % | 95.2, 95.8, 95.0 | **87.9**, 95.6, 93.6 | 96.6, 95.3, 95.7 | 96.8, 96.1, 95.0 |
| The worst move from 4 servers to 90, ms | 0, 0, 0 | 2,813, 822, 1,128 | 663, 44, 0 | 121, 0, 813 |
| The move back, ms | 2,722, 2,572, 2,685 | 2,836, 0, 2,126 | 2,691, 2,620, 2,627 | 16, 2,880, 21 |

We took the first series for a regression of the plans. But undoing the rules of `82cff83a`, of `5e29f759`, or the test for a mild flood of `a19074c8` left 0.14 to 0.26%.
Raising all slice threads again gave 0.14, 0.14 and 0.19%, and every move out took 0 ms. So what there is of a cost seems to be that of [their priority](bugs/late-servers-swamp-their-owners.md), on shared cores.

The rest is of `c8b80a68`, on seeds 931201 to 931203. `scripts/bench-tcp --servers 4` and `scripts/bench-attached --cases mixed` ran side by side, on 16 cores each. No difference exceeds the runs' spread.

| figure | 0.4.0 | new | one shaper |
| --- | --- | --- | --- |
| One CUBIC flow under 100 Mbps | 95.9, 96.3, 95.9 | 95.9, 96.2, 96.3 | 96.5 |
| The same with a round trip of 100 ms | 76.0, 92.7, 84.1 | 90.1, 94.3, 83.2 | 92 to 96.5 |
| Beside a flood on the same server | 38.7, 42.0, 39.7 | 35.7, 49.1, 39.3 | 48.3 |
| On another server | 48.0, 46.2, 48.8 | 49.3, 49.8, 49.3 | 48.3 |
| On all servers | 47.9, 48.4, 49.9 | 47.5, 48.1, 48.2 | 48.3 |
| A router's CPU for a packet ÷ plain forwarding's, on one core | 3.1, 2.4, 3.1 | 2.5, 3.5, 2.0 | |
| On four cores | 2.4, 1.8, 1.8 | 2.0, 2.0, 2.0 | |

The router's figure follows the part of the packets that went to the daemon, which was 6 to 25% for both.

### TCP and restarts

0.4.0 and `2499d60b` ran in turn, on seeds 941101 to 941103, with five runs of `scripts/bench-tcp` side by side on 32 cores. [The page of past figures](past-figures.md#tcp-on-small-caps-on-050) has every row of the new code. These are the rows that differ, or that had missed before.

| figure | 0.4.0 | new |
| --- | --- | --- |
| One CUBIC flow under 10 Mbps | 9.6, 9.6, 9.5 | 9.2, 9.0, 9.4 |
| The same with a round trip of 40 ms | 9.4, 9.4, 9.6 | 9.2, 9.2, 9.3 |
| Ping beside one flow under 2 Mbps, p99, ms | 23, 26, 27 | 6, 123, 110 |
| Beside an upload on all servers | 95.1, 95.5, 95.3 | 91.9, 90.9, 93.4 |
| Under 100 Mbps with a round trip of 100 ms | 93.2, 76.3, 93.4 | 72.8, 83.9, 94.1 |
| Beside a flood on the same server | 48.8, 47.9, 41.8 | 45.4, 50.8, 48.2 |
| On another server | 48.9, 48.0, 33.8 | 49.3, 49.0, 49.3 |
| A router's time without packets, from a crash to its next start's first, s | 2.2, 2.3, 2.1 | 2.9, 3.8, 3.0 |

So TCP under small caps loses 2 to 4% of its goodput. We suspect [the longer queue for TCP in bursts](bugs/tcp-bursts-miss-the-floor.md), but did not undo that to see. Three more pairs on two busy cores gave 9.5 to 9.6 for both in the first row.
A router's added time comes before its first line of log. The larger BPF programs, which Linux verifies at each start, are the likely cause.
