# Shards: several owners, each for a part of the caps

## The problem

One thread of one allocator answers every ask. It manages about 220,000 a second, which is what the peak workload makes, and 2,000 small full caps make over twice that.
[An earlier attempt](sharding.md) put helper threads behind one thread that kept all sessions, and that thread became the limit. So this time the whole `Owner` is copied.

The first half of this page covers several owners on one thread and under one ballot, in the simulator. [The second](#24-shards-at-the-cost-of-three) covers what made 24 the default.

## What is kept for each shard

A cap's shard is its slot modulo the number of shards. Slots are reused while gates and ledgers live on, so nothing else is stable enough.
A server has one `ShardAgent` for each shard, with its own ordered stream, asks, default slice and reports. With one shard, 24 schedules took exactly as many steps as before the change.

| the server's deadlines | for | against |
| --- | --- | --- |
| A `Ladder` for each shard (not built) | a slow shard delays no other after a lapse | workers and the kernel's program would need a deadline for each shard |
| **One `Ladder`, by the shard that knows the least** | packet cores do not change | after a short lease has lapsed, large slices come back only when every shard has confirmed the next one |

The short lease is renewed by the voters, so an owner's death alone does not make it lapse. The cost needs two faults at once. Look at it again when shards have ballots of their own.

## Packets between two shards

One owner grants all of a packet's pools at one moment. Two owners give two tokens, and [separate tokens were once the worst design](two-caps.md).

The test is 240 random pairs of caps from 10 to 90 Mbps that share a flow, on 4 to 24 servers. One or both are full, with or without other traffic. Packets are of mixed sizes, jumbo or in trains.
A third each has control round trips of 0.2, 2 and 30 ms. A miss is a run in which a check failed.

| design | misses of 240 | mean shortfall |
| --- | --- | --- |
| One shard | 2 | 1.33% |
| Ask the fullest cap first, and the others once it has paid | 14, at least five with an empty second | 3.95% |
| The same, but the second ask does not skip its queue | 13 | 3.77% |
| Ask the full caps first, together | 10 | 1.66% |
| Ask all at once | 11 | 1.65% |
| All at once, and such tokens live one round trip longer | 5 | 1.41% |
| The same with 120 ms longer | 5 | 1.42% |
| **All at once, one round trip longer, and a refusal withdraws the other ask** | 2 | 1.32% |
| The same, and smooth flows skip the queues of trains | 4 | 1.35% |

The first four designs are in `a4e476e0`. The later ones were a few lines each on top of it, and the one in bold is `ea0e373b`.

On 480 pairs that had not been used for choosing:

| when a token runs out before the other comes | misses of 480 | mean shortfall |
| --- | --- | --- |
| (one shard) | 3 | 1.35% |
| Ask again once the other has come (`ea0e373b`) | 7 | 1.39% |
| **Ask again at once** | 5 | 1.39% |

The last is also less code. All of these misses are on 30 ms paths. The two that one shard does not have are trains or jumbo packets, so **shards are still slightly worse there.**

## Random schedules

New seeds from 21000000, at `7a49bb23`. No cap was passed.

| failed | 240 `shapes` | 200 `ceilings` | 120 `loads` | 120 `storms` |
| --- | --- | --- | --- | --- |
| one shard | 1 | 0 | 1, under huge trains | 0 |
| three shards | 3 | 0 | the same | 0 |

Two of the three miss by under a point (21000095, 21000122). In 21000007 a ceiling gets 85% beside trains in its group. One owner lets such packets skip the trains' queue, and two cannot see that they should. That cause is read from the code, and not traced.

## What shards cost

The peak workload for 8 s, on 96 servers (seed 610001, one run each, on a busy machine). The frame gap is 3.4 ms for each session.

| shards | shortfall | smooth p99 | slice datagrams a second | their bytes | owners' code, cores | servers' control code, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.095% | 7.4 ms | 73,000 | 8.1 MB | 0.78 | 1.4 |
| 3 | 0.095% | 7.3 ms | 174,000 | 16.5 MB | 0.97 | 1.8 |
| 12 | 0.101% | 7.6 ms | 352,000 | 30.6 MB | 1.93 | 4.4 |
| 24 | 0.099% | 7.3 ms | 414,000 | 35.2 MB | 2.01 | 4.6 |

Sharing is as good with 24 shards as with one. But there are 197,000 asks a second in every row, so with many shards nearly each ask has a datagram of its own, and its answer another.
The table leaves out the kernel's time for a datagram, which is more than the owner's for an ask. **A shard, port and session for each thread would spend much of the new threads on datagrams.**

## 24 shards at the cost of three

The unit that moves between machines and threads should be small, and 24 divides evenly among most numbers of both. So shards had to stop costing datagrams.

### Links

| design | for | against |
| --- | --- | --- |
| One ordered stream for each server and thread, with all shards' batches in it (not built) | no sequence number or acknowledgement for each shard | a shard that moves or changes its ballot would have to be cut out of a live stream, and one lost frame stalls all shards |
| **A stream for each shard, and a `Link` that paces, times and packs them** (`24febbac`) | sessions and their proofs stay as they were, and a shard takes its streams to another thread | about 21 bytes for each frame |

The link has all that is a property of the path: round trip, loss, copies and pacing. Two things stay with the stream.
The other end's clock, which bounds a token's life, must not come from an earlier run of that node. And "overdue" would make one dead session look like a dead server.

The peak workload for 8 s on 96 servers, seed 610002, simulated, one run each. CPU times are from a busy machine, on which the same packet code took 2.3 to 3.6 cores, so only large differences count.

| | shards | shortfall | smooth p99 | datagrams a second | their bytes | owners, cores | servers' control, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one allocator, no links | 1 | 0.118% | 8.1 ms | 71,000 | 7.9 MB | 0.52 | 1.17 |
| | 24 | 0.113% | 8.1 ms | 373,000 | 31.8 MB | 1.24 | 2.69 |
| one allocator, links | 1 | 0.118% | 8.1 ms | 71,000 | 8.1 MB | 0.62 | 1.36 |
| | 24 | 0.116% | 8.1 ms | 71,000 | 16.4 MB | 1.08 | 1.85 |
| three allocators, links, and 105,000 asks a second in place of 181,000 | 1 | 0.119% | 8.1 ms | 70,000 | 7.2 MB | 0.48 | 0.94 |
| | 3 | 0.115% | 8.1 ms | 138,000 | 12.8 MB | 0.72 | 1.21 |
| | **24** | 0.115% | 8.1 ms | 137,000 | 15.0 MB | 0.76 | 1.12 |
| the same, with a frame gap of 2 ms in place of 3.4 | 24 | 0.110% | 6.7 ms | 172,000 | 17.8 MB | | |
| the same, with 1 ms | 24 | 0.105% | 5.6 ms | 220,000 | 21.3 MB | | |

The frame gap was then 35 µs for each server. A shorter one buys delay with datagrams, and most of all in a large region. This is 2 s of 2 Gbps on 1,000 servers, with 10,000 groups and 24 shards (seed 610003, one run each):

| frame gap | shortfall | smooth p99 | datagrams a second |
| --- | --- | --- | --- |
| 35 ms | 0.55% | 59 ms | 179,000 |
| 4 ms | 0.15% | 7.8 ms | 481,000 |

Code took no time in those runs. At 8 µs a datagram, the shorter gap would need 1.3 cores on each of three allocators for datagrams alone, and the gap [now follows the round trip](frame-gap.md).

### A slow owner never opened

With links alone, an owner whose code is eight times too slow never opened 24 shards for 96 servers, though it opened 8. Each server knocked for all 24 every 10 ms, and repeated all 24 greetings as often.
Now a silent node is asked for one shard at a time, and for the rest once it answers. The mean rate of a full cap went from 44% to 97%, and the bytes towards the owner from 13.9 MB to 2.3 MB, against 2.5 MB with one shard.
Knocks and repeats were changed together, so what each gains is not known.

Letting an acknowledgement wait half of its time before it rides on a datagram gained nothing there, and was dropped.

### Ceilings

Slots stand in rows of 24, and a new ceiling takes the next free one in its group's column. It may lie up to 24,000 slots beyond those in use, and after that takes any. That bounds the tables that go by slot.
Each column has its own cursor, in the snapshot. With one shared cursor, either groups would crowd into one column or a deleted ceiling's slot would be reused at once.

### Packets between two shards, again

The random pairs above counted only misses of 90%, which hid a steady loss. These are the emptiest seconds of five tests of two caps, as rough means of 6 to 20 seeds. Each row adds to the one above.

| | thin flow, two full caps, 40 ms | beside the sender's trains | one cap has room | jumbo packets leave a pool idle | most jumbo packets refused |
| --- | --- | --- | --- | --- | --- |
| (one shard) | 94.1 | 96.3 | 97.1 | 95.3 | 96.6 |
| 24 shards | 92.4 | 91.0 | 94.5 | 95.0 | |
| A partial ask counts for less while its pool idles, as a joint one does | 92.4 | 91.0 | | 96.0 | |
| A token of a cap with room lives 100 ms longer | 92.5 | 90.8 | 96.1 | 96.2 | |
| A full cap's token that ran out is fetched again only when the other has come | 92.4 | 93.8 | 96.1 | 95.5 | |
| Two full caps in two shards ask for 1.1 times the fair packets | 92.9 | 93.3 | 96.1 | 96.9 | 92.7 |
| **A token that comes back unused counts as idle time** | 93.0 | 93.3 | 96.7 | 97.4 | 95.4 |

The last row and the last column were measured after thin flows of caps with room got slices in advance, which may explain the gain in the third column.

Letting smooth packets skip the other shard's queue mended the second case (95.7) and broke the fourth (89.3). Dropping a packet whose token ran out gave 92.5 and 92.5.

On new seeds from 32000000, none of 96 `shapes`, 40 `ceilings`, 30 `loads` and 30 `storms` failed, with 24 shards or with one. That is too few to show a small difference.

A run of packets still shares one token, which is charged whole if any of them uses it.

## Wrong guesses

- That asking the fuller cap first would waste the fewest tokens. It does, but its token lived 30 ms and the second ask took as long. Whole flows of trains stopped.
- That two pools which refuse independently would starve a shared flow. On short paths they lose 0.1 to 0.2 points more than one pool. A likely reason is that the server draws a packet's priority once for all its caps, so both refuse the same packets.
- That the first 240 cases showed parity. On new ones the same code had 7 misses against 3.
- That equal counts of misses meant equal sharing. Two shards were 2 to 5 points worse in the emptiest second, and mostly still above 90%.
- That the simulator would give ceilings their new slots by itself. Its commands asked for the oldest rules.
