# A second family of schedules

## The problem

The old core passed all but one in 150 of the simulator's schedules, and still broke the floor in two of five unseen peak workloads.
Those schedules have four groups, small caps, a probe at 1.5 to 3 times its cap, and code that takes no time. The failures were near
the cap, in crowds, between groups and on busy cores. `--family loads` draws those. The first family is unchanged: 40 of its seeds
took the same 10,643,187 steps before and after.

## Choices

**Traffic that no shaper carries is not drawn.** The auditor scores every cap that is offered more than it allows. Near the cap, a queue is often
empty, and a second whose packets come late then holds under 90% even behind one central shaper. With n random arrivals a second, that has
a chance of about exp(-n/50): 6% for 9,000-byte packets on 10 Mbps, and under 10⁻⁶ from n = 800. So near the cap, Poisson packets are at most 0.125% of a
second's cap. Trains come at equal gaps on each server, and are at most 2.5%, with one from each server making at most 60%. Huge trains are drawn as well, and
counted apart.

The alternative was to draw anything, and excuse a miss when a central shaper misses too. That changes how the floor is scored, and was not built.
Instead a test plays the packets through such a shaper, with a queue of 290 ms. It kept every floor in the first 30,000 seeds. The test leaves out faults,
huge trains and schedules of over a million packets. With servers down, the load that remains can be nearer the cap than 1.02.

**Code takes time at fixed prices.** Measuring the real time of each step shows a slow algorithm, but no seed then replays. Prices for a step, a message, a byte
of a slice message and a packet do replay, and know nothing of the encoding. They are estimates, and the byte is cheap: at 38,000 token requests a second, the old
owner took 0.35 µs a byte, the top of the range. Measured time remains for `sim run`, now on servers too. The `scanner` case below needs it.

**Speed.** A schedule takes 0.41 CPU seconds on average, on a busy host, and one of the first family 0.44. A profile of either is flat. The simulator's own largest
entry is its event queue, at 3-4%, and the largest of all is the old core's demand estimate, at 8%. Nothing was worth changing.

## The old core

`tidegate sim fuzz --family loads --seeds 2000` at ba6b42a: 17,060 simulated seconds, 3,225 faults and 358 million packets. **90 schedules miss the floor, 49 of them
without huge trains.** No other check fails, and the worst strict second is 100.8%.

| scene | misses | their worst second | misses with huge trains |
| --- | ---: | ---: | ---: |
| fan-in | 32 | 42.2% | 0 |
| crowd | 7 | 76.2% | 22 |
| trains | 5 | 79.5% | 19 |
| move | 4 | 80.4% | 0 |
| fast | 1 | 85.9% | 0 |

A schedule reports its first miss only. None of those was the bystander's.

`tidegate sim run` on eleven small scenarios without faults, at the same commit. Delay is over all packets.

| scenario | traffic | floor | shortfall | loss under the cap | delay p50, p99 |
| --- | --- | ---: | ---: | ---: | ---: |
| `gather` | even, 1.06 times 10 Mbps on 80 servers; then 70% moves to one | **78.8%** | 9.9% | 0 | 86, 100 ms |
| `fan-in` | three full senders into one full receiver, 200 Mbps, on one server | **67.1%** | 12.4% | 0 | 217, 271 |
| `fan-in-10g` | the same at 10 Gbps on 24 servers | **70.5%** | 18.4% | 0 | 98, 270 |
| `scanner` | one full group sends to 10,000 others, beside a bystander | 99.6% | 6.4% | 0 | 160, 205 |
| the same | with both slowdowns at 3 | **66.1%**, the bystander's | 14.5% | 0 | 180, 262 |
| `crowded-trains` | 30 full neighbours on one server, in trains of 45 | **81.5%** | 0 | 0 | 246, 270 |
| `crowded-jumbo` | 200 of them with 9,000-byte packets | **24.8%** | 0 | 27.9% | 35, 221 |
| `trains` | trains of 45 at 1.05 times 10 Mbps | **84.2%** | 0 | 0 | 78, 279 |
| `over-100m` | 1.5 times 100 Mbps on 96 servers | 99.2% | 0.08% | 0 | 129, 160 |
| `over-10g` | 1.05 times 10 Gbps on 8 servers | 100.5% | 0 | 0 | 70, 76 |
| `pair-10g` | between two 10 Gbps groups | 97.3% | 2.5% | 0 | 80, 139 |
| `move-200g` | 200 Gbps moves from 4 servers to 90 | 100.6% | 0.21% | 0 | 12, 30 |

Unfairness between servers was 9.6 points in `gather`, 5.6 in `scanner` and 0.4 in `over-10g`. The floors of both crowds and of `trains` are those of huge trains.
