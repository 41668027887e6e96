# A ballot for each shard, and where the shards live

## The problem

[Shards](shards.md) began under one ballot, so one allocator owned them all. The others' cores lay idle, and its death stopped every pool in the region. Under the peak workload that second lost 1.5% in the simulator.
When a zone died with it, the second lost 29%.

## What a ballot covers

| design | for | against |
| --- | --- | --- |
| One elected coordinator that deals out shards (not built) | few messages | its death stops every shard |
| An election of its own for each shard (not built) | the old code, 24 times | 24 roll calls every 20 ms, each with its list of silent servers, and 24 ballots in each heartbeat |
| One ballot for each replica, with a set of shards that can grow (not built) | one roll call | a proof of silence counts only from replicas that had promised the ballot *for that shard*, so each added shard would restart the proofs of all |
| **A ballot for a set of shards that can only shrink** | the proposer hardly changes, and taking more shards disturbs none that a replica has | a replica may hold a few ballots, each with roll calls |

A replica keeps the highest ballot for each shard, as a short list of ballots with their shards. Heartbeats and their answers carry that list. With three allocators it has three to six entries.

## Why it is safe

For any one shard, this is the old protocol. Three things join the shards, and each has a rule in `tests/sim/safety_rules.toml`.

- A reply counts for a ballot only if it confirms every shard that the ballot still has. The set only shrinks, so every reply that ever counted covers it.
- A heartbeat's answer brings the ballots of all shards, so no lease is renewed in ignorance of any owner. The lease tests check that after every event, under random faults.
- The newest roster is judged over all ballots together, which is stricter than each shard needs.

### The debt of tokens

A new owner waits for [the longest debt that the last one declared](early-opening.md). Its shards may have had different owners, so a replica remembers the figure for each shard, and reports the longest.
The first draft stopped there. But the new owner also takes that figure as what the replica *now remembers*, and lends by it. So the replica raises all of the ballot's shards to it.

## When a server stops renewing

A server used to give up its lease after 600 ms without a way to the owner. Now one owner is enough. Any majority that renews a lease has a replica that is in touch with each live owner, so a shard out of reach has no owner.
Whoever can keep one shard can take that one too. Ending every lease meanwhile would spread one shard's trouble to all.

## Who should own what

Each shard has a fixed order of replicas. The first for shards 0 to 7 of 24 is a0, and when a0 is away, a1 and a2 get four each. Rendezvous hashing was the first thought, but with so few shards it deals them unevenly by chance.
Runs of neighbouring shards also keep a region with few groups on one allocator.

Shards move in three ways.

| move | who decides | rule |
| --- | --- | --- |
| The owner is silent, or stops | whoever is next in each shard's order | as before, with a pre-vote |
| The owner is badly placed, or its thread is stuck | the better placed | as before. A stuck thread sets the placement to zero. It does not resign, since after one huge change all replicas are stuck alike |
| The load is uneven | the owner, which offers shards to one heir | the heir comes earlier in their order, has at least two fewer, and has been sound for long enough |

The owner makes the offer, and the heir does not claim, because a replica that keeps crashing forgets that it does. Each fall makes its wait four times as long, from 2 s.

A change of owner stops the pools for about four round trips. That is nothing within a data centre, but [a takeover over 30 ms misses the floor](bugs/owner-change-floor.md). So offers are made only while every server is within 10 ms.
A region with longer paths keeps an uneven deal until the next fault. A hand-over without a gap would end that, and was not built.

Even on a quick path, the first hand-overs missed the floor in five of 4,000 `storms`. A full pool that has once lent a burst stays in debt for good, by 86 ms in seed 1670, and a new owner must wait that out, since it lacks the last second's log.
After a fault that is excused, but a hand-over is nobody's fault. So an owner now gives its pools 4 s of notice, in which they pay back 2% of their rate. That still missed seed 271, whose cap had filled a second before. So the offer also waits for a moment without long debts.
Among thousands of caps that may never come. At first the offer went ahead after 30 s, and such a cap could miss its floor. Now debts are noted for each shard, and after 30 s each goes at a moment of its own.
One that is always in debt stays where it is, which costs only an uneven deal. Handing the pool's log to the heir would end that too, but needs a proof that no other owner came between, and was not built. A burst that begins between the offer and the takeover is still waited out.

A sixth seed showed that a replica's pause between challenges also held up its taking of the same owner's second ballot. Those now count as one challenge.

Most owners are now followers of the Raft leader. One that the leader could not hear got no entries, and gave up its shards a second after the next write, whenever that came. Beside one server on a bad path, six stories of six then missed the floor, down to 81%.
Now such a follower fetches from another, as a restarted one does. The first version fetched any amount, and doubled the bytes on slow links. So it asks only if under 64 KiB are missing, and still gives up its shards beyond that.

## What each step gained

Simulated, with code that takes no time. The figure is the shortfall of the second after the fault.

| | one owner | spread | and a raise of the debt's limit only as far as needed |
| --- | --- | --- | --- |
| The peak workload, and the first allocator is killed (seed 720001) | 1.47% | | 0.36%, and 0.28% when its shards return |
| A zone of 32 servers dies with that allocator (seed 1) | 29.3% | 16.8% | |
| The same, seeds 771 to 773 | | 10.1, 17.2, 16.6% | 10.1, 10.5, 9.3% |
| A zone of 333 servers (seed 1) | 32.8%, earlier | | 10.6% |

With the shards spread, two seeds of three opened their pools after 570 ms and not 200. One refusal in the first second of traffic had raised the limit on debts to 400 ms, for 2.4 s. That jump was added for long paths, where each raise
stops a pool for a round trip. Now it is made only there. A shard's neighbours under the same ballot still share the limit, so one cap with huge trains slows their opening.

The returns of shards in these runs came without notice. With 24 shards, 300 new `storms` and 120 new `shapes` from 32000000 had no failure.

## Real processes

`24293fc6` has one owner. `c3664641` has spread shards on threads, slices in advance and fewer asks. They ran in turn on 32 cores, on the same three new seeds.

| | `24293fc6` | `c3664641` |
| --- | --- | --- |
| Peak: shortfall | 0.25, 0.25, 0.21% | 0.26, 0.19, 0.19% |
| smooth delay, p99 | 14, 30, 17 ms | 49, 19, 48 ms |
| loss under the cap | 0.002 to 0.006% | 0.011 to 0.021% |
| control messages a second | 59,000 to 64,000 | 104,000 to 156,000 |
| 2,000 small full caps: shortfall | 2.1 to 2.6% | 0.49 to 0.52% |
| the emptiest second | 53 to 78% | 93.6 to 95.8% |
| seconds that the machine waited for its host, both cases together | 13, 4, 2 | 35, 1, 27 |

So the peak's delay follows the host's noise here, and these runs cannot compare it. The loss under the cap is higher in all three, and is not traced.

## Wrong guesses

- That the old lease tests would pass with many shards or find a bug in the new code. They found [an old one](bugs/waiver-joins-two-silences.md), since more ballots make more proofs.
- That 300 schedules without a failure showed hand-overs to be harmless. One in 800 missed.
- That a server must know every ballot that was ever won. After all replicas have restarted, nobody does, and that is harmless once its owner lease is over.
