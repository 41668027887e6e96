# The new core on separate machines

All runs had an MTU of 1,500, on virtual machines joined by tunnels, with a round trip of about 2 ms. The full rehearsal is [on its own page](rehearsal.md#where-the-shortfall-was).

## The strict proof

No measured second passed 100.2%. Lengthened by the clocks' bound of about 2 ms, some did, because the guard lets a burst through exactly one window after the last.

| run | lengthened |
| --- | --- |
| peak, `5a666d1`, seed 15302, twice | 101.3% |
| ten minutes of faults, twice | 104.3%, 104.5% |
| with 3 ms of margin for a pool's bursts (ce97e00): faults; peak, three times | 102.3%; 101.2 to 102.2% |
| and for leased slices' (afa6e20): peak, on two of those seeds | 100.6%, twice |

| option | |
| --- | --- |
| A longer window for all | Costs every full cap 0.2%. Not built |
| A longer window, and a ledger of 100.6% | Hands out more than 100.2%. Not built |
| A margin for bursts in every meter | A thin even share fell under 90% |
| A margin for a pool's bursts | Not enough. We had taken the pool for the only cause |
| A margin for those of pools and leased slices | Shipped. It cost no shortfall that two runs could show. It was not run under faults |

## 1,000 servers

4 Gbps of real packets, 300,000 groups, two members each, and a move every 3 s, on seed 15301.

| state | shortfall | |
| --- | --- | --- |
| `5a666d1` | 69% | The owner changed 8 times in 24 s, and its host's transmit queue overflowed |
| Look-ups in the ledger without a search, and slices for sparser flows | 24% | No change of owner |
| Copies of frames after a loss, without those slices | 76% | The loss was the owner's own overflow |
| Acknowledgements wait for the frame gap, and no copies | 37% | Each had carried asks and drawn an answer, so the gap of 35 ms bounded nothing |
| And slices for sparser flows, and a longer life for queued tokens | 18% | Counters showed the owner taking its own backlog for distance: all 1,000 servers were far at once, and every ask was refused |
| And the owner allows for its backlog (defc6c6) | 14% | Only the first 4 s are bad |

These are single runs, and the last had huge pages for the allocators, which did not change the time of an ask. That is 2 µs, with a flat profile. The start brings 330,000 asks a second, and steady traffic 210,000.
At 1 Gbps, with 15 million members, every promise held. Loading those members into 1,000 running servers took four minutes.

4,096 servers with 3,000 groups never became ready, so the stated limit is now 1,024. They were not simulated: 6 s of 1,000 servers had not finished after two minutes and 8 GB.

## Faults

Each of three runs had ten minutes of the peak workload on 11 hosts of 3 cores. Random servers and allocators were killed, stopped, paused or wiped (servers only) every 3 to 10 s, and twelve fixed partitions and slow paths lay over that.

| seed | faults | the floor | |
| --- | --- | --- | --- |
| 15311 | 84 | 8 caps, down to 84.7% | That one came with 20 ms of delay and 2% loss on one allocator's path |
| 15312 | 86 | 10 caps, down to 74.4% | Invalid: the taps lost 0.33%. The worst came with no fault in force, while files were being copied to the hosts |
| 15313 | 85 | 2 caps, down to 85.0% | Invalid: the taps lost 0.20% |

None of these misses was traced. Nor was one of 77% at peak with no fault (seed 15323, 20 hosts), which that seed did not repeat on a later commit.

Six clients wrote through 50 power cuts, and every replica had all that was acknowledged. On disks of 20 operations a second, a fresh region's loops never waited for the disk, yet one second fell to 86.6%.
Straight after the power cuts, with a cold page cache and 54,000 more changes, there were elections and no write succeeded for 60 s. That run's logs were lost with the power.
