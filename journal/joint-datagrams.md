# One datagram for all of an allocator's threads

## The problem

Each [slice thread](shard-threads.md) traded its own datagrams with every server. On
[separate machines](shards-on-separate-machines.md), whose network carried 65,000 packets a second for each host, a
second thread filled that network. So 1,000 servers ran on one full thread and lost 3.5%. Ten thousand full caps needed
several threads, and lost 67%.

## The design

A server has one link with each allocator, and knows nothing of its threads.

- **Thread 0 receives everything.** The frame gap bounds the datagrams, so one thread can read them all. While it has
  the shards, it works as a single thread always did.
- **When the shards need more, they all leave it.** Once a round it gives each other thread a parcel of its frames, and
  wakes it. Those threads keep no beat of their own, so an ask still waits for one round.
- **The last thread to answer sends for all.** Each server has one `JointDatagram`, under a lock, with a bit for each
  thread that has yet to read. A full one leaves at once, and a late thread is awaited for a frame gap, or 4 ms.
- Frames that are not due yet go in early, with their deadline, and so ride with any thread's answer. Urgent news that
  answers nothing leaves at most once a gap.

Each thread still has its own streams and round trip. Only the datagrams' numbers are shared, as each thread alone would
take the others' datagrams for losses. The echo is that of the slowest thread. With a quicker one's, the server would
repeat frames that only lie unread.

| also considered, and not built | why not |
| --- | --- |
| The kernel spreads the servers over all threads | Each thread would wake every other, and an ask would wait for two busy threads' rounds. A stall of any would reach every shard |
| Answers go back through the receiving thread | It needs no lock, but one more wake-up or round. By estimate, that thread would be full below 3.6 million asks a second |
| Threads take servers, and lock each shard in turn | An owner writes to every server's stream at any time, so every link would need a lock too |
| All threads receive, work and send in step | No placement would be needed, but a stall of one thread would stop all |

The thread's number in the bundle is gone, and with it the stray letters, the 7 µs allowed for each datagram, and the
heeding of congestion. Shards spread at half a core again, and a full thread's go to all threads at once.

A stuck thread shows by its shards' unread mail, and the receiving one may have none. So the node sends it an empty
parcel at each review, whose age counts for every shard.

No argument for safety changes. A frame in a parcel or in a joint datagram is a frame that the network delays. A shard
still reads its mail before each frame, and it stamps what it hears with the later time at which it reads it.

## Real threads and sockets

`scripts/bench shards` on 32 cores: one allocator and 20 servers. `7e14d374` and `cb8034df` ran alternately, as they
were before a rebase, on seeds 5120001 to 5120003.

| | before | after |
| --- | --- | --- |
| Datagrams a second at 2.4 million asks, in thousands: in | 120, 135, 136 | **26, 34, 33** |
| out | 140, 144, 140 | **21, 28, 28** |
| Their mean size in bytes, in and out | 290 and 190 | 990 and 900 |
| Cores of the shards' threads there | 7.6, 7.2, 7.0 | 6.0, 5.3, 6.0 |
| Cores of the busiest server there | 0.78, 0.70, 0.69 | 0.74, 0.54, 0.58 |
| The most asks that keep the floor, in millions: 8 threads | 3.00, 3.63, 3.89 | 3.00, 3.93, 3.60 |
| 1 thread | 0.59, 0.71, 0.81 | 0.56, 0.84, 0.74 |
| 8 against 1; the target is 6 | 5.05, 5.08, 4.79 | **5.32, 4.69, 4.84** |
| 6 allocators against 3, one run; the target is 1.8 | | **1.74** |

The receiving thread is not in those cores. In a profile it took 0.14 at 600,000 asks a second, a quarter of it for
wake-ups.

**Over loopback the capacity did not rise, and both targets are missed.** At the last step that held, the busiest server
was at 0.85 to 0.98 of a core, and the shards' threads at 0.83 to 0.90 on average.

## Whole regions

Simulated with `--slice-threads 8 --allocator-slowdown 1 --delay-ms 1 --jitter-ms 0.2`, on a busy machine, one run each.
The runs last 3 and 4 s, and most of the loss is in the first second, when all traffic starts at once.

| | | slice datagrams a second | shortfall | smooth delay, p50 and p99 |
| --- | --- | --- | --- | --- |
| 10,000 full caps on 96 servers, seed 5101 | before | 1,262,000 | 2.6% | 7.2 and 121 ms |
| | after | **174,000** | 1.6% | **9.0** and 63 ms |
| 1,000 servers at peak, seed 5102 | before | 549,000 | 2.4% | 2.4 and 180 ms |
| | after | 359,000 | 0.8% | 2.4 and 72 ms |

[On separate machines](shards-on-separate-machines.md#with-one-datagram-for-all-threads) the shortfalls fell from 67 to
3.5%, and from 3.5 to 0.8%.

## Bytes

Counted in the steady state of those 10,000 caps, with code that takes no time:

| | bytes each | of all bytes |
| --- | --- | --- |
| An ask | 7.0 | 13% |
| Its answer | 2.3 | 4% |
| A receipt | 1.5 | 1% |
| A report, or an advice | 18, 19 | 1% |
| A frame's own fields, 9 of them its channel | 27.5 | **62%** |
| A datagram's own, with IP and UDP | 57 | 18% |

No grant was sent then. By its fields, one has about 14 bytes.

So asks are not fat, but frames are, as each shard has its own and carries only two asks. Leaving out a channel that
equals the one before would save 17% there, and 5% at the reference region's peak. It was not built: an allocator's
95 Mbit/s each way is a third of what those hosts carry, and their limit is on packets.

## Wrong guesses

- That fewer datagrams would raise the capacity over loopback. They lower the cost below the limit. Near it, full
  threads already made their rounds longer and their datagrams fewer.
- That this would be enough for a network of 65,000 packets. The full thread had kept the round trip long, and so the
  frame gap. Without it, 1,000 servers sent each allocator 60,000 datagrams a second: see
  [a network that is full](frame-gap.md#a-network-that-is-full).
