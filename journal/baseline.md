# The baseline, and the comparison with it

The baseline is commit `9ece5ab`. The candidate is `62be5eb`, which books tokens ahead and asks for them sooner.

Each was built from its own checkout and ran `scripts/bench peak --seconds 20 --seed S`, in turn, on an otherwise idle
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

  The candidate uses 25 ms.
- **The simulator flatters the floor.** At `fefeed4`, seed 11 of the peak workload gave 89.98% on real processes. The simulator,
  a few commits later, gave 97.6% for that seed.
