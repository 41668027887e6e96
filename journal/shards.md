# Shards: several owners, each for a part of the caps

## The problem

One thread of one allocator answers every ask. It manages about 220,000 a second, which is the brief's peak, and 2,000 small full caps make over twice that.
[An earlier attempt](sharding.md) put helper threads behind one thread that kept all sessions, and that thread became the limit. So this time the whole `Owner` is copied.

This page covers the first step: several owners on one thread and under one ballot, in the simulator. Real regions still have one shard.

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

The brief's peak for 8 s, on 96 servers (seed 610001, one run each, on a busy machine). The frame gap is 3.4 ms for each session.

| shards | shortfall | smooth p99 | slice datagrams a second | their bytes | owners' code, cores | servers' control code, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.095% | 7.4 ms | 73,000 | 8.1 MB | 0.78 | 1.4 |
| 3 | 0.095% | 7.3 ms | 174,000 | 16.5 MB | 0.97 | 1.8 |
| 12 | 0.101% | 7.6 ms | 352,000 | 30.6 MB | 1.93 | 4.4 |
| 24 | 0.099% | 7.3 ms | 414,000 | 35.2 MB | 2.01 | 4.6 |

Sharing is as good with 24 shards as with one. But there are 197,000 asks a second in every row, so with many shards nearly each ask has a datagram of its own, and its answer another.
The table leaves out the kernel's time for a datagram, which is more than the owner's for an ask. **A shard, port and session for each thread would spend much of the new threads on datagrams.**

## What follows from that

These are plans, and none is measured.

- Keep shards few, since they are the unit that moves between machines. One for each allocator costs 2.4 times the datagrams.
- Within a machine, keep one datagram for each server. Give threads the servers, so that reading, checking, decoding and sending run side by side, and let each lock a shard only to apply a batch.
  If that lock is the limit, put several shards' frames into one datagram.
- `Agent::next_deadline()` and `tick()` walk all shards, which is part of the servers' cost above.
- A ceiling's slot is not yet chosen to fall in its group's shard, so its packets may ask two.
- A run of packets shares one token, which is charged whole if any of them uses it. Between two shards some may be refused, so a receipt should say how many bytes were used.

## Wrong guesses

- That asking the fuller cap first would waste the fewest tokens. It does, but its token lived 30 ms and the second ask took as long. Whole flows of trains stopped.
- That two pools which refuse independently would starve a shared flow. On short paths they lose 0.1 to 0.2 points more than one pool. A likely reason is that the server draws a packet's priority once for all its caps, so both refuse the same packets.
- That the first 240 cases showed parity. On new ones the same code had 7 misses against 3.
