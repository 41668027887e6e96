# Workers without a lock

## The problem

One, two and three threads behind a lock policed 16, 19 and 17 million packets a second, and control work stopped them for 8-30 ms each second.
The new core then had no fast path at all: every packet visited its gate.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| Split each slice between the workers | One flow could use only its worker's part. Not built |
| The control thread reserves credit from the meter, and workers spend it | Exact, but a full cap loses the look-ahead from each second, so that must be a millisecond or two. Any longer stall of the control thread then stops traffic. Not built |
| Credit that expires | Its life adds to the depth. At 2 ms, one full cap's deadline would drop whole batches of a thread that lost its core. Not built |
| **A shared leaky bucket for each cap, with open and settled amounts** | Chosen. It needs no log and no control thread, and a late worker costs only its lateness. It loses its depth from each second: 0.2% on a full cap |

The bucket counts in time, not bytes. A change of share is then one store of a price, and a cut takes its part of the debt along, as in the meter.
A version in bytes was dropped on paper: a worker with stale terms could settle below the floor after a raise.

A cut is confirmed when every earlier batch has left. Waiting for that would stall the control thread, and assuming the worst would withhold
each cut for a second. So the agent confirms it later, 100 µs at a time.

## What it costs in the simulator

Shortfall, and added delay at p99, without lanes and with them:

| Scenario | Without | With | First version |
| --- | --- | --- | --- |
| 10 Gbps at 1.05 times the cap, in trains | 0.15%, 2.9 ms | 0.21%, 3.8 ms | 0.32% |
| Two full 10 Gbps caps, end to end | 0.34%, 3.6 ms | 0.87%, 4.5 ms | 2.8% |
| Full caps into one, on 24 servers | 0.66%, 3.6 ms | 0.78%, 3.2 ms | 4.3% |
| 200 Gbps from 4 servers to 90 | 0.94%, 4.0 ms | 1.15%, 4.6 ms | 1.7% |

The first version ran on a slightly older policy. Of 200 random schedules in each family, 5 and 2 missed the floor without lanes, and 2 and 2 with them.

The pair loses more than the depth. Its two caps' slices on a server differ by a few percent, because each is reported only when it has drifted, and the
smaller one decides. Without lanes both estimators see the same packets at the same instants, so they happen to drift together. That is not mended.

That is the lesser part, though. After its first second the pair loses 0.37%, of which 0.2% is the depth. Three fifths of its loss come in the first 250 ms:
after 3 ms in a deep lane the estimate was 5 MB/s of a true 234, and the slice was cut to nothing for 5 ms. Halving the depth gave 0.80% for 0.88%, and was not kept.
[The rehearsal](rehearsal.md#where-the-shortfall-was) led to a quicker estimate, and 0.66%.

## What went wrong on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| 20% lost between two full caps | A lane opened behind packets that waited for tokens. Those behind them were counted as demand twice, the slices swung, and the lane closed again | A full lane opens after 100 ms of a settled slice, and drops instead of waiting |
| 280 ms at p99 | A deferred packet that found a bucket full was retried after a quarter of its age | It is retried after 200 µs |
| The rehearsal got 72% of a cap on a starved host | Probably stalls longer than a 2 ms bucket | A lane that both drops and idles is deepened or closed |
| With four workers, a flood never got a lane | A round of 4,096 deferred packets looked like one train, so the flow seemed thin and got no slice | Rounds of 512, and reports dated by the worker |
| Three times too many packets a second | A full lane's reports sampled packets, where the estimate assumed bytes | They sample by length |
| A revocation left the batch in hand its old deadline | The lowest rung has no end, so the earlier of two deadlines was the old one | Revocations are counted |
| A 64-byte flood left a 10 Mbps cap at 76-88% (`loads` 729) | A lane's depth followed the mean packet: 2.5 ms, or 650 bytes. A held packet of 1,500 bytes could never be paid for, and the lane idled behind it for 280 ms. The swinging reports, suspected first, were not the cause | A full lane holds three jumbo packets, or the slice keeps its queue. A packet longer than its bucket is dropped at once |
| Four of 14 safety rules could be removed unnoticed | Random changes left too few windows full | A second test makes one change in steady, greedy traffic |

## Speed

One core was at 0.7 to 3.3 times DPDK's speed, 16 workers at 7 times one, and the socket at 67 to 93% of a bare forwarder. The machine is an idle 32-core EPYC virtual machine without
hardware counters, so causes come from ablations. Old and new ran in turn, three times each.

### Workers

Look-ups alone scaled 13 to 16 times, so the machine was not the limit. All workers' idle credit had to fit an eighth of a bucket, so with 16 a draw was 0.5 to 8 kB. Each waited for four cache lines
in turn, one of them last written by another core.

| Uniform traffic, million packets a second | 1 worker | 8 | 16 |
| --- | --- | --- | --- |
| As it was (c7645f6), six runs | 29-34 | 155-180 | 203-249 |
| A batch spends its credit first, then prefetches for all its draws (85b9036) | 28-31 | 173-208 | 113-312 |
| **That, and an unwatched bucket lends half of itself (211f071, 40f7f4d)** | 27-34 | 213-244 | 370-377 |

The 113 came with 0.2% of packets held, and was not traced. The same draws gave 340 to 429 in nine other runs. The price is that idle workers can leave a train only half of the bucket, which then
goes to the control thread's queue. A lane that drops, or is watched, still lends an eighth.

### One core

| Change | Nanoseconds a packet, before and after | Kept |
| --- | --- | --- |
| No branch on a packet's fate (85b9036). The benchmark's count of verdicts lost its branch too | Policing a flood: 28 to 22 | Yes |
| Repeat only the look-ups in shards that were written (8f43e23) | Look-up in a changing IPv6 table: 99 to 47 | Yes |
| Read the second bucket only after a miss (ac3c573) | IPv6: 29 to 24, and 51 to 36 between members. With few addresses in use: 19.7 to 22 | Yes |
| The same for IPv4 | Scattered: 30 (26-45) to 33 | No |
| Prefetch an array's entries in a second loop (4446226) | IPv4: 12 to 15.5, and 14 to 24 between members | No |

The last was a wrong guess: a profile on a crowded host blamed the prefetch of a null pointer for non-members. [An earlier trial](address-table.md#one-wait-for-memory-a-batch) had rejected reading
one bucket first. Here a bare loop pays about 10 ns for each random line from memory and 7 in a table of 40 MB, whether or not the lines share a page, so fewer lines win.

### The socket

`socket_bench` now also times the server's reader and writer without a policer. Hashing a train's sender once (b493d56) changed nothing that the noise did not hide. Reading on until each outlet
has 64 packets (d5de887) took one thread from 71 to 79% of the bare forwarder with 64 bytes, and from 79 to 93% with full caps. Not built: `UDP_GRO`, which would speed up the bare forwarder as much, and fewer
outlets, which [give up the ports' variety](ordinary-network.md#source-ports).

### What still misses

| Target | Measured cause |
| --- | --- |
| 16 workers, uniform | Draws on shared buckets: with one hot group, whose draws are large, it is 15 times. Look-ups alone gave 11.2 to 16.4 in the same runs |
| Floods | Half the packets meet a full cap and get a priority, which takes policing from 12 to 22-25 ns. `rte_meter` gives none |
| Scattered IPv4, and IPv6 between members | The look-up alone takes 39 and 36 ns of the 40 and 42 allowed. It reads four and about three random lines, at 7 to 10 ns each |
| A changing IPv6 table | The writer adds 11 ns to the look-up. DPDK's table is timed at rest; with both at rest it is 2.2 times |
| The socket | Keeping each datagram's source port and traffic class. Without any policing that forwarder has 75 to 100% of the bare one's rate, and the server 89 to 120% of that |

## What the library links

OpenSSL came in because the plain health port shared a class with the admin port's TLS (2d0e956). `ldd` now lists 43 entries, of which 29 are the pieces into which Debian cuts Abseil. Its
static archives cannot go into a shared library: `raw_hash_set` fails with `R_X86_64_TPOFF32`.
