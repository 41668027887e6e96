# The old core and the new one at peak

The peak workload on the reference region for 20 s, on real processes. Each set ran on a 32-core AMD EPYC virtual machine, with the two commits in turn on the same seeds.
A cell gives the runs in the order of their seeds. `9ece5ab` was not timed.

## Seeds 9301 to 9303

| figure | `39e22d0` | `15ba294` |
| --- | --- | --- |
| shortfall, % | 0.037, 0.045, 0.032 | 0.138, 0.140, 0.138 |
| of the worst busy group, % | | 1.84, 0.99, 1.24 |
| the emptiest second, % | 97.97, 98.16, 96.80 | 97.08, 95.66, 95.66 |
| loss under the cap, % | | 0.008, 0.007, 0.008 |
| unfairness, points | | 46, 26, 19 |
| recovery p99, ms | 1,026, 1,029, 324 | 2,930, 4,504, 626 |
| delay of smooth caps p99, ms | | 11.3, 31.7, 12.5 |
| control traffic, MB/s | 1.7 | 6.8 to 7.0 |
| the busiest allocator, cores | 0.36 | 1.3 |

## Seeds 9401 to 9403

    scripts/bench peak --seconds 20 --seed SEED --program PROGRAM

`4fd3076` wrote the scenarios and audited both. The host was contended: in each run of about 34 s, the 32 virtual cores waited for real ones for 56 to 122 s in all.
Both cores did worse than in the first set. Seeds, commit and host all changed, so these runs cannot say how much each accounts for.

| figure | `39e22d0` | `4fd3076` |
| --- | --- | --- |
| the cores' wait for the host, s | 122, 56, 92 | 94, 88, 114 |
| promises | **floor broken**, held, held | all held |
| the emptiest second, % | 89.19, 92.50, 94.60 | 94.80, 93.95, 93.40 |
| the fullest strict second, % | 100.8 in each | 100.2 in each |
| the fullest loose second, % | 100.9, 105.7, 106.8 | 100.2 in each |
| shortfall, % | 0.271, 0.142, 0.099 | 0.199, 0.530, 0.230 |
| of the worst busy group, % | 2.14, 2.00, 2.17 | 1.90, 2.53, 1.67 |
| loss under the cap, % | 0.004, 0.002, 0.003 | 0.018, 0.267, 0.015 |
| delay of smooth caps p50, ms | 2.0, 1.3, 1.5 | 3.6, 2.7, 4.1 |
| the same at p99 | 238, 225, 164 | 72, 56, 57 |
| of the worst busy smooth cap, p99 | 279, 270, 279 | 213, 197, 221 |
| of lumpy caps that are full, p99 | 262, 270, 270 | 242, 238, 221 |
| of lumpy caps under 90%, p99 | 78, 72, 74 | 18, 22, 20 |
| packets that waited too long | 0, 0, 0 | 0, 1 (300.7 ms), 0 |
| unfairness, points | 33, 34, 32 | 15.2, 8.8, 10.5 |
| recovery p99, ms | 2,746, 1,752, 1,172 | 7,810, 4,838, 6,523 |
| slice and demand entries a second | 8,315, 7,425, 9,077 | 7,381, 7,673, 6,974 |
| token requests a second, thousands | 24, 19, 19 | 261, 197, 242 |
| control traffic, MB/s | 1.91, 1.75, 1.74 | 7.13, 6.76, 6.78 |
| the busiest allocator, cores | 0.55, 0.46, 0.43 | 1.34, 1.23, 1.28 |
| CPU time of all nodes, s | 168, 165, 156 | 254, 246, 248 |
| the largest server; allocator, MB | 43; 124 | 54; 128 |

In this set the new core cut the p99 delay of smooth caps and the unfairness to about a third, and held the floor where the old one broke it.
It paid with slower recovery, a higher median delay, more loss under the cap, more shortfall in two runs of three, four times the control traffic and half as much CPU time again.

## Rehearsals that the machine did not carry

96 servers of `99f7786`, on seeds 9411 and 9412. [The manual](../docs/performance.md#at-true-rates) has the three that it carried.

| rate | packets that the harness skipped | the emptiest second | shortfall | the servers' cores |
| --- | --- | --- | --- | --- |
| 400 Gbps | 57% | 39.9% | 25.6% | 29.5 |
| 100 Gbps | 11% | 67.4% | 5.8% | 26.3 |

The other four promises held in both.

## Seeds 9501 to 9503

`3720c59` alone, by the same command, on a machine with little else to do. The figures are close to the first set's, which suggests that the host caused the second set's.

| figure | `3720c59` |
| --- | --- |
| promises | all held |
| the emptiest second, % | 95.60, 97.31, 96.60 |
| shortfall, % | 0.139, 0.113, 0.159 |
| of the worst busy group, % | 1.15, 1.34, 1.24 |
| loss under the cap, % | 0.006, 0.006, 0.005 |
| delay of smooth caps p99, ms | 11.5, 11.3, 12.0 |
| of the worst busy smooth cap, p99 | 92, 31, 53 |
| unfairness, points | 31, 22, 26 |
| recovery p99, ms | 4,043, 3,256, 1,079 |
| control traffic, MB/s | 7.62, 7.24, 7.12 |
| the busiest allocator, cores | 1.38, 1.32, 1.25 |

Recovery lasts until the last short window under 90%, so one late dip makes it seconds long. In the first run, 40% of the loss came over a second after the traffic last changed.
With no long queue, a stall of 10 ms is such a dip. The simulator, which has no stalls, gives 114 to 243 ms on [smaller workloads](core.md). We did not match dips to stalls one by one.

## Seeds 73601 to 73603

`5c69182` wrote the scenarios and audited both, on an idle machine. All six runs were valid, and every promise held.

| figure | `39e22d0` | `5c69182` |
| --- | --- | --- |
| the cores' wait for the host, s | 4, 21, 1 | at most 6, 29, 7 |
| the generators' lateness, p99, ms | 0.11, 0.13, 0.11 | 0.13, 0.14, 0.12 |
| the same at worst | 0.38, 0.33, 0.32 | 0.32, 0.45, 0.54 |
| the emptiest second, % | 98.08, 96.50, 92.55 | 96.00, 95.26, 90.72 |
| the fullest strict second, % | 100.8 in each | 100.2 in each |
| the fullest loose second, % | 102.1, 101.8, 100.8 | 100.2 in each |
| shortfall, % | 0.036, 0.056, 0.029 | 0.228, 0.144, 0.152 |
| of the worst busy group, % | 1.14, 0.82, 2.07 | 1.85, 1.44, 1.72 |
| loss under the cap, % | 0.002, 0.004, 0.003 | 0.004, 0.001, 0.002 |
| delay of smooth caps p50, ms | 0.8, 0.9, 0.8 | 1.2, 2.0, 1.2 |
| the same at p99 | 188, 188, 107 | 21.0, 29.2, 10.2 |
| of the worst busy smooth cap, p99 | 270 in each | 104, 92, 70 |
| of lumpy caps that are full, p99 | 262, 270, 270 | 193, 143, 188 |
| of lumpy caps under 90%, p99 | 72, 74, 72 | 9.2, 10.8, 7.0 |
| packets that waited too long; leases lost | none | none |
| unfairness, points | 43, 34, 31 | 7.0, 15.2, 14.2 |
| recovery p99, ms | 970, 937, 1,004 | 1,060, 3,262, 2,926 |
| slice and demand entries a second | 6,908, 9,033, 7,232 | 5,939, 6,224, 5,218 |
| token requests a second, thousands | 18, 18, 16 | 177, 224, 158 |
| control traffic, MB/s | 1.67, 1.68, 1.59 | 6.81, 6.99, 6.62 |
| the busiest allocator, cores | 0.39, 0.42, 0.37 | 1.30, 1.31, 1.14 |
| CPU time of all nodes, s | 202, 191, 200 | 305, 286, 289 |
| the largest server; allocator, MB | 45; 124 | 53; 133 |

By the medians, the new core cut the p99 delay of smooth caps to a ninth, and the unfairness to two fifths. It has four times the shortfall and the control traffic,
three times the recovery time and the allocator's CPU time, and a lower floor on every seed.

## Moves on seeds 73610 to 73613

    scripts/bench targets --only move --seed SEED --program PROGRAM

`5c69182` took 2 s to recover on seed 73610, where `3720c59` had taken 17 ms on seed 9504. To tell a regression from chance, both ran in turn on three more seeds.
Both have such moves, so the 17 ms was a lucky run. Seven runs are too few to rank them, and we did not trace the late dips. The six paired runs were valid, as was the first.

| figure | `3720c59`, from 73611 | `5c69182`, from 73610 |
| --- | --- | --- |
| the median of 3 moves from 4 servers to 90, ms | 7, 7, 1,464 | 1,970, 6, 928, 1,945 |
| the worst of them | 1,989, 14, 1,961 | 1,999, 6, 1,955, 1,948 |
| the worst of 2 moves back | 37, 34, 958 | not read, 54, 32, 36 |
| the emptiest second of any cap, % | 96.68, 97.31, **89.90**, which broke the floor | 95.34, 96.21, 97.44, 93.14 |
| shortfall, % | 0.162, 0.145, 0.156 | 0.223, 0.216, 0.160, 0.215 |

## Figures that got worse

Each is one or two runs, on different seeds, and we did not look for the commits that caused them.

| figure | before | `5c69182` |
| --- | --- | --- |
| the worst goodput of a TCP download, Mbps | 89.5 on `4fd3076` | 71.9 |
| the worst ping beside one: p99, ms; loss, % | 16; 0.4 on `4fd3076` | 50; 4.8 |
| `move-dead`, the median of 5 moves, ms | 149 on `99f7786` | 2,089 |
| `leader-kill`, shortfall of the worst second, % | 1.8 on `99f7786` | 2.4 |
| `pair-10g`, shortfall, % | 0.66 on `ce97e00` | 1.41, 1.04 |

The worse TCP came from [the room kept for fair packets](lossy-paths.md#fairness-between-servers), which 0e74eb7 takes out again. Its peak runs, on another 32-core machine with nothing else running:

| figure | 77101 | 77102 | 77103 |
| --- | --- | --- | --- |
| shortfall, % | 0.153 | 0.155 | 0.150 |
| emptiest second, % | 95.4 | 95.3 | 97.0 |
| smooth caps' delay p99, ms | 12.0 | 12.0 | 11.3 |
| unfairness, points | 29 | 30 | 19 |
| recovery p99, ms | 904 | 5,027 | 5,027 |

Stalls can make such a tail. In the simulator, peak 101 has a p99 of 143 ms. With each node stalled for up to 20 ms once a second, it has 1,161 ms, and single recoveries of 8 s, since each later dip extends one.
