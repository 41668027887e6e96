# The baseline, and the comparison with it

> **Superseded** by [the current figures](../docs/performance.md).

The baseline is commit `9ece5ab`.

## Against `149946c`

`scripts/bench peak --seconds 30 --seed S`, in turn, on a 32-core AMD EPYC virtual machine whose cores did not wait for their host. A small region ran beside the first runs.
Each cell is the baseline's figure, then the candidate's.

| seed | shortfall, % | worst busy group, % | floor, % | recovery p99, ms | held delay p50, ms | control, MB/s | token requests, 1,000/s | busiest allocator, cores | CPU time, s | start and load, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9411 | 0.111, 0.036 | 1.65, 0.71 | 93.8, 97.8 | 427, 881 | 7, 50 | 3.13, 1.62 | 14.6, 16.6 | 0.50, 0.24 | 312, 188 | 8.0, 3.7 |
| 9412 | 0.276, 0.056 | 2.92, 0.53 | 90.7, 97.6 | 951, 950 | 20, 64 | 3.75, 1.83 | 17.4, 22.0 | 0.56, 0.28 | 327, 202 | 7.8, 3.8 |
| 9413 | 0.169, 0.047 | 1.72, 0.49 | **89.4**, 98.1 | 722, 972 | 14, 57 | 3.42, 1.74 | 15.7, 18.7 | 0.53, 0.26 | 321, 192 | 7.8, 3.5 |

Shortfall is a third to a fifth of the baseline's, and control traffic and the allocator's CPU are halved. Held packets wait three to seven times as long at the median, recovery's p99 is
up to twice as long, and there are 14-26% more token requests.

The same comparison ran first on a machine whose host was overloaded, by a different amount in each run. It shows what starvation does, and cannot rank the two.

| seed | cores waited, s | shortfall, % | floor, % | valid |
| --- | --- | --- | --- | --- |
| 9401 | 59, 266 | 0.22, 0.74 | **86.4**, **70.5** | both |
| 9402 | 1,090, 900 | 76, 31 | **0**, **0** | neither |
| 9403 | 643, 201 | 55, 0.29 | **0**, **88.9** | the candidate |

So did f351fb6 against 4a31899, for 20 s each with the seeds 9301 to 9303 and waits of 56 to 359 s. All three runs of f351fb6 were invalid, at 1.9-12% shortfall. Those of 4a31899 were valid, at
0.20-1.29%, and two broke the floor. That led to [tokens that outlast late timers](tokens.md).

## Against `ccbc8e5` and `4d5089b`

Each commit was built from its own checkout and ran `scripts/bench peak --seed S` for 60 s, in turn with the baseline, on a 32-core AMD EPYC
virtual machine that ran nothing else. The seeds were new, and no run was repeated. Each cell is the baseline's figure, then the candidate's.

| candidate | seed | shortfall, % | worst busy group, % | floor, % | recovery p99, ms | held delay p50, ms | control, MB/s | token requests, 1,000/s | busiest allocator, cores | CPU time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ccbc8e5` | 8801 | 0.150, 0.079 | 2.59, 0.92 | held, held | 1,262, 1,687 | 12, 32 | 3.56, 3.24 | 17.9, 24.5 | 0.75, 0.50 | 920, 902 |
| | 8802 | 0.258, 0.121 | 2.37, 1.09 | **89.5**, held | 612, 1,015 | 13, 37 | 3.61, 3.11 | 17.5, 21.8 | 0.74, 0.50 | 914, 908 |
| | 8803 | 0.120, 0.051 | 1.98, 0.58 | held, held | 426, 1,557 | 7, 29 | 3.28, 2.76 | 16.8, 19.3 | 0.71, 0.46 | 906, 895 |
| `4d5089b` | 8821, invalid | 0.159, 0.082 | 3.32, 0.80 | **85.5**, **87.1** | 521, 1,090 | 8, 30 | 3.32, 2.85 | 15.8, 19.6 | 0.72, 0.45 | 891, 883 |
| | 8822 | 0.192, 0.092 | 2.06, 0.85 | **89.4**, 97.0 | 527, 994 | 17, 39 | 3.88, 3.51 | 17.9, 25.8 | 0.78, 0.53 | 933, 923 |
| | 8823 | 0.192, 0.082 | 1.95, 0.99 | **84.7**, 97.4 | 687, 1,022 | 16, 35 | 3.81, 3.35 | 18.0, 25.5 | 0.77, 0.51 | 908, 908 |

With seed 8821 the harness lost 0.28% and 0.29% of the packets. At `11085f8`, on a busier host, the last three seeds had 0.098-0.110% shortfall.
Seed 8821 was invalid there too, as one generator fell behind; 828dc59 mends that.

| gain, on every seed | what got worse beside it |
| --- | --- |
| Shortfall halved, and the worst busy group's fell by about half or more. The baseline broke the floor in three of five valid runs, and the candidates in none | Held packets wait two to four times as long at the median; p99 is about the same. Recovery's p99 is 1.5 to 2.1 times as long at `4d5089b`. Loose mode's worst second is 102.5-104.9%, from 100.8-104.2% |
| The busiest allocator uses a third less CPU, and control traffic is 9-16% less | Token requests rose by 15-44%, and now miss their target on four seeds of six. All nodes together save 0-2% of their CPU time, as the servers use 96% of it |
| | Starting and loading takes 10.7-11.1 s, from 8.4-8.7, and misses its 10 s. Imports now yield to traffic |

The changes were not measured apart, so a row does not prove a cause. Moves hardly changed, with two or three samples each:

| recovery, median and worst | baseline | `4d5089b` |
| --- | --- | --- |
| `move` | 12, 19 ms | 10, 12 ms |
| `move-dead` | 376, 381 ms | 366, 369 ms |
| `move-stopped` | 9, 13 ms | 12, 15 ms |
| `gather-dead` | 744, 748 ms | 758, 759 ms |

## The release `ae73a8f` against `44e1f37`

One run of each in turn, with the seeds and lengths of [Performance](past-figures.md#failures-and-hard-cases), which also gives the host's load.
Every promise held for the release. Its cores waited 30 s for the host with seed 8810, 1 s with 8811 and 112 s with 8812.

| run | figure | `ae73a8f` | `44e1f37` |
| --- | --- | --- | --- |
| `machine-failure` | shortfall; worst busy group | 0.250%; 2.1% | 0.084%; 1.3% |
| `leader-kill` | shortfall of the worst second | 0.62% | 0.86% |
| `loose-partition` | worst second | 130% | 136% |
| `thin` | added delay, p50; p99 | 30-56 ms; 61-119 ms | 66-86 ms; 88-109 ms |
| `rehash` | entries in the busiest second; recovery p99 | 35,300; 794 ms | 31,500; 1,019 ms |
| `restart-all` | the slowest start | 3.4 s | 5.0 s |
| `no-moves` | control; allocator; floor | 2.04 MB/s; 0.44 cores; 99.0% | 2.15 MB/s; 0.37 cores; **81.1%** |
| `all-busy` | shortfall; another group's floor; token requests | 94%; 97.4%; 12,900 | 91%; **2.0%**; 30,900 |

At `4d5089b`, on a quiet host, the floor of `no-moves` was 98.9%, but that of `all-busy` was still **67.8%**. That regression led to `11085f8`.

## Against `62be5eb`

That candidate books tokens ahead and asks for them sooner.

It and the baseline were each built from their own checkout and ran `scripts/bench peak --seconds 20 --seed S`, in turn, on an otherwise idle
32-core AMD EPYC virtual machine. The seeds were new, every run was valid, and none was repeated.

| seed | commit | shortfall | worst busy group | floor | recovery p99, worst | control | busiest allocator | CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7301 | baseline | 0.165% | 3.26% | 91.6% | 652 ms, 2.9 s | 3.75 MB/s | 0.76 cores | 310 s |
| | candidate | 0.120% | 2.57% | 93.2% | 595 ms, 4.1 s | 2.85 MB/s | 0.58 cores | 302 s |
| 7302 | baseline | 0.178% | 2.65% | **89.9%** | 854 ms, 7.5 s | 3.72 MB/s | 0.75 cores | 314 s |
| | candidate | 0.141% | 2.47% | 95.7% | 677 ms, 7.5 s | 2.88 MB/s | 0.58 cores | 308 s |
| 7303 | baseline | 0.234% | 2.36% | 93.8% | 532 ms, 2.5 s | 3.61 MB/s | 0.73 cores | 310 s |
| | candidate | 0.175% | 1.45% | 97.5% | 576 ms, 4.1 s | 2.94 MB/s | 0.61 cores | 306 s |

Shortfall, control traffic and the allocator's CPU each fell by a fifth or so, on every seed. Recovery did not improve: its
median is 0 for both, and its worst case is longer on two seeds. The move from 4 servers to 90 took 10 and 14 ms on the
baseline, and 10 and 12 ms on the candidate. Slice and demand entries rose from 7,800-10,000 a second to 9,500-15,900.
Despite its subject, the baseline broke the floor on one seed.

## What measuring found

- **The first runs were invalid** (`4ce5051`): the generators failed to send up to 2% of the packets. They spent about 12 µs
  on each, and the busiest fell 50 ms behind. With more generators, and each server's packets together in a batch
  (`4ea5478`), the next six runs lost none, and p99 lateness was 1-3 ms. The two changes were not measured apart.
- **A wrong guess.** 84 MB/s of control traffic with 90 servers dead looked like a storm of repeats. That case restarts
  the servers, and each loads a table of about 7 MB.
- **The ration of token requests broke the floor at higher loads** (`fefeed4`), with no fault at 8 Gbps. Each starved group got
  99% when played alone, and ten times the ration cured both cases. A rationed request became urgent only after 130 ms.
  In the simulator:

  | urgent after | floor at 8 Gbps | floor at 16 Gbps | requests a second at 16 Gbps | and at peak |
  | --- | --- | --- | --- | --- |
  | 130 ms | 36.7% | 58.9% | 18,900 | 17,300 |
  | 60 ms | 97.5% | 96.0% | 28,700 | 17,200 |
  | 30 ms | 95.7% | 98.1% | 38,700 | 17,400 |

  `62be5eb` uses 25 ms.
- **The simulator flatters the floor.** At `fefeed4`, seed 11 of the peak workload gave 89.98% on real processes. The simulator,
  a few commits later, gave 97.6% for that seed.
