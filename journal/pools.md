# Where the pools run: on the owner, not on servers

## The problem

Every cap's pool runs on the owner's one thread. At peak on 96 servers that is about 200,000 asks a second and 1.3 cores. While the owner is dead or slow, every thin flow waits.

## The designs

- **On the owner** (5a666d1, shipped).
- **On a server** (d1586e0 to f50db46; the history has the commits, but not their content). It adds about 1,500 lines.

| question | the second design's answer |
| --- | --- |
| Which server? | A cap that is full, or is asked 100 times a second, gets a *host*: a near server, picked by hash. The owner names it to whoever asks. Quiet caps stay with the owner |
| What keeps the cap? | The ledger charges the host for the pool as for a slice. The host lends from an `Allowance`, and only under its short lease, so that the share of a dead host returns soon |
| How does the owner learn the demand? | The host measures the asks and reports changes. The owner still plans, and sends the host its share, limits and fair rates |
| A packet between two groups? | Its ask is split by host, and full pools are asked first. If one refuses, the other's token is handed back |
| A host that is dead, paused or slow? | Askers give up after about 50 ms and ask the owner. That moves the pool once the short lease is proved over, or the host reports a lapse |
| A host that one server cannot reach? | A frame that needs repeating also goes through a replica |
| Loose mode's overdraft; huge trains? | The pool returns to the owner. A short lease cannot cover a huge train's debt |

## In the simulator

    tidegate lab generate s --seed 7301 --seconds 6 --servers N --groups 10000 --members 20000 --rate 2Gbps
    tidegate sim run s --out out --allocator-slowdown F --server-slowdown F

That is half the peak rate, with one seed and one run for each cell. The scan, the server and the rack are the cases `scanner`, `machine-failure` and `rack-failure`. The owner is killed at 3 s. From 2 s, the slow path adds
20 to 25 ms each way, or the cut parts one twelfth of the servers from another. Code took its measured time on a 32-core machine that was two to four times oversubscribed, so delays are rough.
Each cell gives *owner / server*. The delay is that of smooth caps, and datagrams are those of slices and tokens.

| 96 servers, F = 1, 33e5e9c | shortfall, % | emptiest second, % | delay p99, ms | datagrams a second, thousands |
| --- | --- | --- | --- | --- |
| steady | **0.07** / 0.09 | 97.1 / 97.2 | 9.7 / 9.5 | **58** / 201 |
| a scan | **0.45** / 0.67 | **95.7** / 75.2 | **27** / 42 | **53** / 239 |
| a server dead | **0.06** / 0.08 | 97.5 / 97.3 | 8.7 / 9.2 | **59** / 202 |
| a rack dead | **0.17** / 0.51 | 97.0 / 97.4 | 14 / 14 | **55** / 225 |
| the owner dead | 0.38 / **0.09** | 96.1 / **97.8** | 31 / **9.0** | **59** / 204 |
| the owner on a slow path | 0.63 / **0.43** | 93.3 / **95.1** | 59 / **43** | **61** / 182 |
| servers cut from each other | **0.06** / 0.08 | 98.0 / 97.5 | 8.1 / 9.0 | **62** / 212 |

The two designs ran side by side. With hosts, the owner's code took 0.25 to 0.5 times as long, and the servers' control code 2.3 to 3.8 times. The sum about doubled.

| 1,000 servers, F = 0.3, 39898c8 | shortfall, % | emptiest second, % | delay p99, ms | datagrams a second, thousands |
| --- | --- | --- | --- | --- |
| steady | **0.19** / 0.24 | 95.3 / **97.7** | 36 / **27** | **135** / 392 |
| a scan | 0.51 / 0.52 | 94.9 / **97.1** | **43** / 90 | **140** / 453 |
| a server dead | 0.27 / **0.19** | 94.6 / **97.8** | 37 / **26** | **133** / 387 |
| a rack dead | 0.30 / 0.28 | 95.6 / **97.2** | **38** / 68 | **135** / 431 |
| the owner dead | **0.90** / 1.03 | 93.2 / **97.5** | 168 / **117** | **132** / 409 |
| the owner on a slow path | 0.95 / **0.56** | 87.8 / **97.0** | 98 / **78** | **122** / 375 |
| servers cut from each other | 0.21 / **0.18** | 95.5 / **97.7** | 36 / **27** | **132** / 401 |

Here hosts hold the floor better, but do not relieve the owner: in the steady run its code took the same time in both designs. It still has every session, every plan and the quiet caps' asks.
**At F = 1 both designs collapse on 1,000 servers**, to a shortfall of 85% (hosts at d1586e0). The owner falls behind and stays there, with over 500,000 asks a second for 290,000 packets. We take that for packets
that are asked for again after their tokens came too late. The simulated owner has one core, also for sending, so a real one may carry more.

| schedules 710000 to 710599 that miss the floor (those with huge trains) | owner | server, 33e5e9c |
| --- | --- | --- |
| `storms` | **1 (0)** | 9 (6) |
| `loads` | **0 (7)** | 2 (8) |

No schedule passed a cap in either design.

## On real processes

The same busy machine, with `lab run`. The lab lost up to 5% of its packets in some runs of the last two rows, which makes them invalid as measurements. They show only how each design takes a starved machine.

| | owner | server, 33e5e9c |
| --- | --- | --- |
| 12 servers, 300 Mbps: shortfall; emptiest second | 0.11%; 97.3% | 0.12%; 96.8% |
| there, control traffic; the owner; all servers | 1.6 MB/s; 0.23 cores; 5.5 s of CPU | 3.8 MB/s; 0.13 cores; 10.1 s |
| 96 servers, 1 Gbps, three runs: shortfall; emptiest second | 0.11 to 4.8%; 92 to 97% | 26 to 52%; 0% |
| the same with the owner killed | 4.2%; 94.6% | 27%; 0.3% |

In the runs that collapsed, the owner sent about 20 times the slice entries, which suggests that askers were sent back and forth between it and the hosts. We did not find the cause: late timers and jitter in the simulator do not bring it about.

## The choice

Pools stay on the owner. Hosts close the hole that a dead owner leaves, and hold the floor better on 1,000 servers. But they cost three to four times the datagrams, since a frame to the owner carries all of a server's asks and a frame to a host
about one. They turn each server's death into a hole for the caps that it hosted, and miss the floor more often. The second design had three rounds of repair and the first many more, so the rates of failure are not the best that it could do.

## What failed on the way

| fault | how it showed | remedy | commit |
| --- | --- | --- | --- |
| One hot cap on 72 servers could send its host 72,000 frames a second | 2.4% of the cap | The host tells its askers how far apart to send. That raised the delay at 96 servers from 6 to 9 ms | 39898c8 |
| A host that was cut off from the replicas kept its askers | 0%, until the heal | Without its short lease it sends them to the owner | 6883bc1 |
| A huge train's debt outlasts a short lease | 21 of 400 storms missed the floor | Such caps stay with the owner | 6883bc1 |
| A host lost its share every 400 ms, and kept the pool | 25% of the cap | It reports the lapse, and hosts nothing for 10 s | 33e5e9c |

## Wrong guesses

- That asks are the owner's load. In the profile of an overloaded owner, searching the ledger and judging claims during plans took 30% of the time, and the token server under 10%. Finding entries without a search (f2adf28, fa7db20) cut the
  accounts' profile samples from 1,574 to 710 at 1,000 servers and from 625 to 551 at 96, and changed no other figure.
- That hosting every cap, however quiet, would differ. On 96 steady servers it gave the same shortfall and delay, and 4% more datagrams.
- That the frame gap bounds the owner's datagrams. At 1,000 servers it is 35 ms, but asks ride on acknowledgements, which leave after 8 ms: 135,000 datagrams a second where 60,000 were meant.
  Acknowledging after 35 ms gave 87,000, but raised the shortfall from 0.23% to 2.5% and broke the floor.
