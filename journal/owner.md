# Choosing the owner

> **Partly superseded** by [a ballot for each shard](shard-ballots.md). This page has one owner for all caps.

At 39e22d0 the Raft leader was the owner. An election needs two synced writes, so slow disks left the region without an owner. Every needless election cost a
takeover. A leader on a slow path stayed unless another replica was near to over half of the servers, which starved seeds 9094262 and 9137389 to 0%.

Ballots already made any choice of owner safe, so only the choosing moved into the lease layer (995ce61). Both seeds now pass.

One run of `tidegate lab run` on eight servers, with 450 ms added to each allocator's writes, cap changes, and the leader killed:

| the new owner | the new leader | leases lost | emptiest second |
| --- | --- | --- | --- |
| after 80 ms | 4.1 s later | 0 | 98.6% |

## What Raft had been giving for free

| property | now |
| --- | --- |
| A replica that is cut off does not depose anybody | It canvasses before it takes a ballot. Among five replicas, two would otherwise second each other, and the servers would carry that ballot to the owner |
| The owner's roster is the newest | Replicas refuse a new ballot with an older one |
| The owner's list of replicas is recent | A replica that is 1 s behind the servers owns nothing |
| Its caps are recent | The same rule |

A comment had called the leader "only a hint". The wait of a restarted replica rested on it all the same: a candidate must refuse older ballots from the moment
that it stands. That is now a rule of its own.

## How long to wait for a silent owner

In the lease rig, each owner in turn stalls for 120 ms, once a second, 100 times:

| patience | takeovers | a death on a quiet host |
| --- | --- | --- |
| twice the longest gap of the last 10 s, from 80 to 240 ms | 10: one each time that the gap was forgotten | 80 ms |
| **the same, with the gap fading by 5 ms a second** | at most 2 | 80 ms |

An owner that speaks again soon after it was deposed doubles the patience. At first that included one that had restarted, and on real processes each kill after
the first took 138 ms. The stamps now tell the two apart.

The mandate stays at 300 ms, and one that lapses still takes a new ballot. A stall that long costs the leases too, so resuming would save little.

## Placement

"Near to most servers" cannot tell replicas apart when half of the servers are gone, and ignores loss. A count of quick answers does both, and is compared
between replicas. The first version ordered candidates by placements up to 200 ms old, so in 9 of 20 simulated starts the leader was passed over. Replicas now
exchange them every 20 ms while there is no owner, which makes that 1 of 20.

Counting answers within 50 ms left an owner in place on a path that was only fairly bad. With 12 servers and thin flows over two caps of 10 Mbps (`sim run`, one seed), the owner's path was degraded, each way:

| the path | emptiest second, by the count alone | with each server's discount for distance |
| --- | --- | --- |
| 12 ms, and up to 20 ms of jitter | 87.3% | 97.9% |
| 12 ms, 5 ms of jitter, and 6% loss | 88.2% | 97.9% |
| 12 ms | 96.6% | 92.8% |
| 5 ms | 97.6% | 95.4% |

The last two rows are the price: the takeover itself cost 4 to 6% of a second, and came late enough to be scored. The discount rests on the least of four round trips, so that an owner's stalls do not
count as distance, and on the server's nearest replica, so that a delay which all paths share changes nothing.

A takeover for a small gain then cost storm 41001614 a fifth of a second, as the new owner waited for a server on a slow and lossy path. Unless the owner has under half of its placement, a replica now challenges it only while every server would greet quickly.

## Needless gaps

400 storms had 1,296 takeovers, 94 of them over a second after the last fault. In a sample of those, an owner's removal was the commonest cause: it fell silent, and the others waited 80 to 215 ms for it. It now hands over
as soon as the change is announced, and one that gives up for lack of changes says so (storm 41001006). A higher ballot that a replica knew only by hearsay was also given 80 ms, though its replica might be long dead. It now gets none, since a live candidate's roll calls reach a majority before any rumour does.

Two gaps remain:

- **The owner's death** costs 0.6 to 0.8% of that second at peak (`scripts/bench steady --only leader-kill --simulate`, seed 9410), against a target of 0.25%. A full cap cannot make up for a pause, so
  the loss follows the 80 ms of patience. The target would need about 25 ms, which is no longer than a busy host's stalls.
- **An owner and a server that die together** stopped the pools for 800 ms, because of the old owner's tokens. [The early opening](early-opening.md) has shortened that.

## The short lease

A shorter lease for everything was [measured and refused](leases.md#the-length): it doubles the heartbeats, and overload ends it. The short lease (6608ade) rides
on the same heartbeats, and each server sets its length from its own recent waits. In the rig, eight servers had no lapse in ten minutes, with 1% loss
and 5 ms of jitter. With 5% loss, a 50 ms round trip and one replica dead, they had none after the first 30 s. A fixed 170 ms was not tried there, as it would not outlast one lost heartbeat.

It does not resume after a lapse, because the server cannot know whether the owner has had a proof meanwhile.

## An owner that lags

The owner prices tokens by its own copy of each cap. At first one that lagged by 1 s only had its placement set to zero, and stayed until it was challenged. A stuck or full disk did not
show the fault, as a replica applies from memory. A log that came at a third of the speed did, after ten slow paths had raised the gap between challenges to 16 s:

| `ScriptedOwner.OneThatLagsKeepsNoOldCapInForce`, from 2 s after the answer | before | 3b5e26e |
| --- | --- | --- |
| a cut from 41 to 10 Mbps | 411% of the cap | held |
| a raise to 70 Mbps | 58% | held |

It now gives up by itself, which needs no challenge. Having servers state their caps in each ask would remove the lag altogether, but costs bytes in the commonest message and leaves the plans on old caps. That was not built.
