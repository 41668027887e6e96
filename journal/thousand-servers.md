# A thousand servers on one machine

## The problem

`lab generate --servers 1000 --groups 10000 --rate 2Gbps --case move --seconds 15` lost thousands of leases on 32 cores, where `0f7d257` had once lost one. [Limits on every remedy](overload.md) had not cured that, and nobody knew what filled the machine.

## What fills it

Three runs of each commit, in turn, on seeds 770100 to 770102. Cores are from `/proc` and from `perf record -a`. All six runs were invalid, as the machine was full.

| | `0f7d257` | `24293fc6` |
| --- | --- | --- |
| leases lost | 46, 45, 19 | 4,756, 2,869, 1,972 |
| shortfall | 9, 12, 3% | 42, 33, 24% |
| servers' cores | 22 | 20 |
| the lab's | 5 | 5 |
| allocators' main and sending threads | 2.1 | 2.1 |
| allocators' monitor threads | 0.1 | **2.1** |

**The old commit filled the machine too.** The regression was two more cores on a machine that had none to spare, and they went on billing, not on leases.
Each server hands in a statement as it starts. To book one, a replica decoded the interval's coverage of all servers twice, encoded it twice, and tested each of 1,500 bits for each server. A replica that was late also had every server tell 16 peers, whose words it then rewrote with each statement.

The rest is the servers. Each gets about 300 packets a second, and takes about 65 µs for each. A wake-up costs 55 µs, since thirty other processes have used the core since the last. The profile is flat:

| part of a sparse server's time | |
| --- | --- |
| going to sleep and waking | 19% |
| sending packets, and reading their stamps | 17% |
| control messages: reading, parsing, acting, sending | 24% |
| policing and releasing | 16% |
| reading packets | 5% |
| checking the route | 3% |

A packet that needs a token takes up to four wake-ups: for itself, for the frame gap, for the token, and for an acknowledgement.

## Cheaper wake-ups

Each variant ran a quarter of the 80 servers of one region, on three cores of a busy machine. Each figure is one run.

| | µs a wake-up |
| --- | --- |
| before | 58.0; 56.4 |
| the program's code in huge pages | 53.7 |
| the heap in huge pages, which was dropped | 58.5 |
| code in huge pages, one check of the route for all threads, and the CPU clock read once in 500 µs of work | 50.0 |

Booking now decodes and encodes once, takes 64 bits at a time, and writes only the sightings that changed. That took the allocators from 136 to 158 CPU-seconds a run down to 63. It is still linear in the roster for each statement, and takes 0.5 to 1 core of the three allocators together while 1,000 servers start.

## Rests

A server that has had to wait for cores sleeps for some milliseconds after each wake-up, whatever comes. Senders then wake nobody either. One run each, on seed 770200, with one shard and the cheaper wake-ups:

| longest rest; its length, in mean waits for a core | idle cores | leases lost | shortfall | |
| --- | --- | --- | --- | --- |
| none | 2 | 992 | 16% | invalid |
| 6 ms; 10 | 2.8 | 5 | 4.0% | |
| 6 ms; 20 | 3.0 | 1 | 3.5% | |
| 6 ms; 40 | 3.0 | 47 | 4.2% | |
| 10 ms; 40 | 5.8 | 0 | 1.5% | |

**The same rule harmed the reference region,** whose servers get 6,000 packets a second. On seed 770210:

| rests, in mean waits | servers' cores | smooth delay, p99 | shortfall |
| --- | --- | --- | --- |
| none | 17 | 15 ms | 0.18% |
| 10 | 16 | 40 ms | 0.19% |
| 20 | 13 | 66 ms | 0.20% |
| 40 | 10 | 104 ms | 0.24% |

The likely cause is that a slice allows a burst of 2 ms, so a longer rest makes a smooth flow look like trains. The wait for a core does not tell the two regions apart, but the packet rate does. So a rest lasts no longer than four packets take to come, which every share's buffer holds.
The reference region's servers then do not rest, and still take about 27 µs a packet. Even with the longest rests they took 17, so a target of 10 is out of this design's reach.

## With 24 shards

Each server then trades datagrams with three allocators in place of one. That took the control traffic from 10 to 19 MB/s and the allocators from 2.2 to 3.8 cores, and filled the machine again: 665 leases lost, and a shortfall of 8%.
A [shorter frame gap](frame-gap.md) made it worse.

With the gap that follows the round trip, on `6d745f3f` and new seeds, **the machine is still full and the targets are missed**:

| seed | leases lost | shortfall | smooth delay, p99 | emptiest second | with rests of up to 16 ms: leases lost; shortfall |
| --- | --- | --- | --- | --- | --- |
| 770501 | 149 | 3.9% | 197 ms | 53% | 784; 8.5% |
| 770502, invalid | 77 | 5.2% | 279 ms | 32% | 66; 3.9% |
| 770503, invalid | 399 | 7.1% | 250 ms | 23% | not run |

Those longer rests did not help. The allocators take 6 cores in the first two seconds of traffic, and about 3.7 later. The first floors break at 1 s, as soon as they are owed.

## Longer rests

The four packets bound a rest too, so this time both bounds were stretched. 10,000 groups, 2 Gbps and the `move` case,
for 15 s on 32 cores. The machine's own host took cores away during the first two seeds.

| shortfall; leases lost | 771101 | 771102 | 771103 |
| --- | --- | --- | --- |
| Rests of up to 10 ms | 10.1%; 196 | 21.4%; 1,166 | 9.3%; 323 |
| 20 ms | 11.5%; 789 | 6.0%; 423 | 1.6%; 23 |
| 20 ms, and slice threads' rounds up to 3.2 ms apart | 7.9%; 497 | 10.9%; 465 | 2.9%; 149 |
| **30 ms** | **4.6%; 31** | **6.8%; 423** | **1.4%; 4** |

Only the last run kept the floor, and its smooth delay at p99 was 152 ms, so **the targets are still missed.** Most of
the loss is in the first three seconds. The slower rounds gained nothing that showed, and are not in.

A small region's owner takes a server for silent after 20 ms. So the stretch follows the frame gap, for which timeouts
allow: rests reach 20 ms from 572 servers on, and 30 ms from 858.

## Wrong guesses

- That reminders or pledges filled the machine. The number of datagrams was about the same on both commits.
- That a server's 64 outlets or its probes did. All checks of the route are 3% of its time.

## What is left

- Fewer datagrams for each server when shards lie on three allocators. One owner gave the only run that lost no lease.
- The lab reads the waits of all 15 threads of every server ten times a second, which probably takes most of a core. Its figure for the longest stall is their sum.
- Linux shares cores between sessions first, and all servers are in one. Whether that is why some wait for long while cores are idle was not traced.
