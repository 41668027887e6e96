# Shards on an allocator's threads

**Partly superseded** by [joint datagrams](joint-datagrams.md). Threads no longer have datagrams of their own, so the
kernel's steering, the allowance for each datagram and the doubling are gone.

## The problem

All of an allocator's shards ran on the one thread that also renews leases and runs Raft. That thread answers about 600,000 asks a second, and while it is full, every lease waits behind it.
[Helper threads behind one session thread](sharding.md) had been tried, and that thread became the limit.

## The design

**A shard is an actor.** `ShardKeeper` holds its limits, its `Owner` and a mailbox. The node's thread only posts letters: limits, the roster, owner leases and moves. The shard reads its mail before each step.

- The mailbox belongs to the shard, and not to a thread, so the order of letters holds through a move with no further protocol.
- A renewal comes after every change that the node had made by then. However late its thread is, an owner acts only under a lease whose limits it has read.
- Each shard keeps only its own limits, so a million groups are held once.
- The age of the oldest unread letter shows a stuck thread. An owner gets a renewal every 20 ms, so no heartbeat is needed.

| also considered, and not built | why not |
| --- | --- |
| A lock for each shard, which the node's thread takes to tell it things | A stuck or busy slice thread would hold up leases |
| A port for each thread | Firewalls would have to change |
| A new ballot for each move | Shards move just when the allocator is overloaded, and every server would then have to greet again |

**The kernel steers.** The first field of a bundle names a thread, and a classic BPF program picks that thread's socket among those that share the control port. Servers echo the number that they last heard.
A message at the wrong thread goes into the shard's mailbox, so the number is only a hint, and a kernel without such programs still works.

The thread that used to send large batches of slice frames is gone. What it gained by itself was not measured again.

Three orders were implicit on one thread, and needed thought:

| on one thread | now |
| --- | --- |
| An owner ended when its lease was seen to have run out | It only stops acting. Whether a renewal was in time is judged by when the node posted it. Otherwise a stall would end the owner while the node kept its ballot, and nobody would divide those caps |
| A silent server's reminder left before the grant that reused its share | The node flushes its datagrams before it posts a silence |
| After a paused machine woke, heartbeats were read before slice messages | They race. Such an owner is like one that is cut off, which servers and the next owner already allow for. The simulator wakes slice threads first, and has shown no leak, but this is an argument and not a test of its own |

## When to spread

`scripts/bench shards` has real threads and sockets, and 20 servers. With one thread:

| asks a second | 150,000 | 305,000 | 590,000 |
| --- | --- | --- | --- |
| cores, in two runs | 0.58, 0.66 | 0.87, 0.80 | 1.00, 1.00 |

So an ask costs under 2 µs, and **a thread in use costs 0.3 cores or more before its first ask.** The frame gap is 35 µs for each server, so busy servers send each thread 28,000 datagrams a second, however many they are, and get as many back.
The servers pay for those too.

The first rule spread shards when a thread passed half a core (`22317f80`). The second first takes 7 µs off for each datagram (`a646d11e`). Each ran alternately with the same commit held to one slice thread for each allocator, three times, on real processes and one machine of 32 cores.
The case is 2,000 full caps of 1 to 5 Mbps on 16 servers, which made 600,000 asks a second.

| three allocators | shortfall, % | emptiest second, % | allocators' CPU, s | servers' CPU, s |
| --- | --- | --- | --- | --- |
| one thread each | 0.66, 0.60, 0.50 | **81.8**, 94.8, 94.8 | 23 to 24 | 85 to 89 |
| spread at half a core | **1.33**, 0.61, **1.34** | **87.6, 89.0, 76.8** | 56 to 61 | 113 to 117 |
| one thread each, in the second series | 0.58, 0.48, 0.52 | 94.8, 95.5, 93.8 | 23 to 24 | 84 to 88 |
| **spread at half a core besides datagrams** | 0.49, 0.50, 0.46 | 96.0, 95.8, 95.8 | 35 | 100 to 101 |

The first rule fed on itself: each new thread brought its own datagrams, passed half a core, and spread again. On one machine that took cores from the servers. At the reference region's peak it raised the allocators' CPU by about 40%, and the second rule by 7 to 11%. Neither changed the peak's shortfall by more than runs differ.

The price is that a thread may reach 0.8 or 0.9 cores before it spreads. **The target of half a core for the busiest thread is given up** wherever servers are busy enough to send a frame in every gap. Only rarer frames could meet it.

Most of the gain on this case comes from having three allocators, and a thread that does nothing else. Release 0.3.0 had a shortfall of 1.0% at best, and missed the floor.

## How fast to spread

A full thread may hide any amount of work. Spreading by the measured load took two or three reviews to reach eight threads, so such a thread's shards went to all threads at once, and gathered afterwards. [On a real network that collapsed](shards-on-separate-machines.md), and the threads now double at each review.

With a review every 100 ms, most of the loss in large cases was still in the first second, when all traffic starts at once. So reviews come every 20 ms. Only a full thread acts on one review; all else goes by the mean of five.
Simulated on three allocators of eight cores, with code time charged, at `c854ab67`:

| | review | shortfall | of the first second | emptiest second | busiest thread, in its own code |
| --- | --- | --- | --- | --- | --- |
| 10,000 full caps on 96 servers, 8 s | 100 ms | 2.36% | 14.2% | 92.4% | 0.44 |
| | **20 ms** | 1.20% | 5.6% | 93.6% | 0.47 |
| 1,000 servers at peak with 60,000 members, 6 s | 100 ms, two runs | 1.64, 1.70% | 7.5, 7.9% | **89.8**, 93.4% | 0.37, 0.36 |
| | **20 ms** | 1.05% | 3.9% | 90.4% | 0.37 |
| | if code took no time | 0.68% | 2.1% | 94.7% | |

Both miss their targets, of 0.5% and 0.25%. The 10,000 caps make over a million grants and a million reports in their first second. The 1,000 servers still had a frame gap of 35 ms, and lose 0.2 to 0.6% in later seconds with free code too.

**The 20 ms review was not compared on a whole real region.** In `shards_bench` on three busy cores, shards stayed on one thread at 178,000 asks a second, and took two at 268,000.

## Capacity

The most asks a second at which every cap kept its floor, by `scripts/bench shards` on 32 cores:

| | few | many | ratio | target |
| --- | --- | --- | --- | --- |
| 8 threads against 1, seed 3411001 | 588,000 | 3,610,000 | 6.1 | 6 |
| the same, seed 3412001 | 596,000 | 3,028,000 | **5.1** | 6 |
| 6 allocators of one thread against 3, seed 3411001 | 1,696,000 | 2,920,000 | **1.72** | 1.8 |

In each larger case the busiest of the 20 server threads was at 0.93 to 0.95 of a core too, and at the next step it was full or nearly so. So these ratios are partly the benchmark machine's limit. The search's steps are 8 to 12% apart.

## Faults

100 new schedules of each family (from 34110000), with shards on the node's thread, and then on four threads with a random move every 10 ms and stalls of up to 2 ms. No cap was passed.

| failed | `storms` | `loads` | `ceilings` | `shapes` |
| --- | --- | --- | --- | --- |
| on the node's thread | 2 | 2 | 0 | 0 |
| on restless threads | 1 of those | the same 2 | 0 | 0 |

The test `slice_races` runs real threads and sockets under the thread sanitizer, while shards move and owners change. The whole program also ran under it once, for 14 s, with an allocator killed and another stopped. It reported no race.
That region was far too slow to keep any floor.

## Wrong guesses

- That a thread's CPU time shows its headroom. A thread at 0.87 cores took twice the asks, because its rounds grew longer and its datagrams fewer.
- That the simulator would show the cost of spreading. It gives every thread and server a core of its own, so there the first rule looked good: 0.7% against 2.5%, with all shards on one allocator. Its 2.7 cores against 0.9 were the warning.
