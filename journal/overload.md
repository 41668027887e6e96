# Overload must end by itself

## The problem

A run of 1,000 real servers on one machine lost 348 leases on `077c455`, and one on `0f7d257`. A simulated region of 4,096 never started, and did not get over a pause of its allocators.
The load of the lease protocol is linear in the number of servers, but it multiplied when leases were in danger, which is just when nodes have no time to spare.

The simulator hid this. It charged no CPU before the traffic began, none for the backlog of a pause, and let any number of lease messages wait. It now charges both, and a socket holds 4,096.
With 300 servers and allocators twelve times as slow as the daemon, the old code then never came up: each allocator got 7,400 heartbeats and attestation requests a second where health takes 3,000, and pre-votes waited behind them until they were too old to count.

## What came in between the two commits

The reminders among peers, which guard the strict cap against paused machines. A server that waits 70 ms for a core can lose its short lease. The owner then had every peer remind it, and it answered each one.
So a server that was short of CPU got 1,000 messages to read and 1,000 to send, and made all others a little shorter of it. A late turn of two allocators also had each waiting server remind eight peers.

In the simulator, 200 of 1,000 servers stall for 250 ms each, over 2 s. These are the messages of 4 s, in thousands. Heartbeats and their answers are 239 of each total.

| | peers' reminders | replies | all |
| --- | --- | --- | --- |
| before | 176 | 176 | 627 |
| after | 27 | under 1 | 284 |
| after, but false alarms do not put off the next relay | 183 | under 1 | 458 |
| after, but every reminder gets a reply | 28 | 28 | 313 |
| after, but a server first reminds eight peers, not two | 35 | under 1 | 293 |

## What each limit gains at the allocators

300 servers, with allocators ten times as slow as the daemon, which all pause for 2 s. Each row is one run, so differences of 0.1 s mean little. A healthy allocator gets 3,000 heartbeats a second.

| | the last server is ready after | most heartbeats a second at an allocator |
| --- | --- | --- |
| before | 4.3 s or more | 17,600, and 3,000 attestation requests |
| attestations in the heartbeats' answers, and none of the limits below | 4.0 s or more | 18,000 |
| after | 1.8 s | 8,300 |
| after, but takeover notices are repeated | 2.8 s | 8,300 |
| after, but a stale backlog is answered | 1.9 s | 8,300 |
| after, but slow answers do not stop the hurry | 1.9 s | 8,300 |
| after, but all silent servers are reminded in each round | 1.7 s, with 8,900 reminders for 5,000 | 8,300 |
| after, but replicas wait behind servers | 1.6 s | 8,300 |
| after, but with no budget for extra heartbeats | 1.2 s, with 121,000 heartbeats for 71,000 | 10,800 |

The last two gained no time in this run. The replicas' own socket stays because it makes the owner's lease independent of what servers send. By itself it is no cure: with only that change, this region did not come up in 4 s.
The budget stays because it is the only limit that works when no answer comes at all. It costs time, as a server needs several heartbeats to be leased and vouched for. It is sized for real allocators, so at 1,000 servers the fleet beats at its healthy rate from 250 ms into an outage.
A roster of up to 100 never meets the budget, and one of up to 200 still beats every 50 ms without a lease. That keeps small regions as quick to recover as they were.

One collector without a lease sent 1,000 leased servers 20,000 polls a second while it was asked. They now tell it when to ask again, and it sends 4,000 at most.

At six times the daemon's cost, the old code missed the floor after both pauses (40% and 75%), and the new one keeps it: `LeaseStorm.*`. At eight and ten times it recovers, but late. `Overload.*` and `OverloadOfFour.*` count the messages of each limit.

## A thousand real servers

`lab generate --servers 1000 --groups 10000 --rate 2Gbps --case move --seconds 15`, seeds 640101 to 640103, alternately on one machine with 32 cores:

| | `077c455` | `350574c3` |
| --- | --- | --- |
| shortfall | 72, 70, 15% | 47, 23, 13% |
| control traffic | 24.7, 17.0, 12.7 MB/s | 13.0, 12.9, 10.9 MB/s |
| leases lost | 8,719, 955, 378 | 5,747, 1,487, 397 |
| allocators' CPU | 151, 114, 126 s | 146, 134, 152 s |

The machine was full in all six runs, and kept single processes waiting for 2 to 6 s. All but the last run of `350574c3` were invalid for that reason. The strict cap held in all, and the floor in none.
So the control traffic no longer doubles, but **leases are still lost**. The reminders explain how a full machine got worse, and not what fills it. [Profiles later showed](thousand-servers.md) that to be billing and wake-ups.

## What it costs

- After false alarms, the reminder through every peer may come up to 1 s late. That matters only to a machine that was paused just then, is cut off from all allocators, and reaches only a few peers. It then finds them by itself, as when that reminder is lost. Servers that really die or are cut off put nothing off.
- The search among peers reaches 2, 16, 128 and 1,024 in its rounds, where it reached 8, 32, 128, 512 and 2,048. Some near peers are reminded 20 ms later, and the farthest 20 ms sooner.

## What failed

- **Dropping every stale heartbeat that follows an answered one.** Those of a server whose clock has stood still look stale too, and it learned of its stop 58 ms later. Only heartbeats that are read faster than they were sent are dropped now.
- **Fewer extra roll calls in a large roster.** Dead servers were proved silent later.
- **A new owner's long turns not counting as stalls.** At twelve times the daemon's cost, the work of welcoming all servers unseats each new owner in turn, and only the growing gap between challenges damps that. Excusing those turns changed nothing, since the servers also grade the busy owner's slow answers.
- **Backing off a server's knocks at a new owner** halved their peak and gained 0.1 s, but was no better on slower allocators. It is not in.
- **The guess that any server without a lease sets three collectors polling.** A leased candidate does not collect.

## The owner's patience

`OneOwnerAfterAnother.*` came out at 89.98% after these changes. Over 16 seeds the old code gave 89.97 to 90.41% and the new 89.94 to 90.43%, so it had always been on the edge. Nearly all of the loss is the wait before a replica gives up on the owner.
That wait ended at 80 ms, just as a fourth roll call was due, so it never outlasted a third lost one. It is now 75 ms.

## After shards

With 24 shards and the [frame gap](frame-gap.md) of 35 ms, `--allocator-slowdown 1` on a very busy machine, and one core for each simulated allocator, 1,000 servers did not keep the floor after a pause of 0.5 s or a hand-over of shards.
At 4 Gbps that one core never caught up, and the shards kept changing hands. With the gap that follows the round trip, the light case held with four slice threads and the same slowdown. The case at 4 Gbps held with no time charged for code, and was not run again with it.

## Still open

- A third of 1,000 servers that go dark still cost their peers one relayed reminder each for every dead server. That is spread over all of them, and ends by itself.
- In an outage a collector polls every server 20 times a second, and each server calls its neighbour 25 to 50 times a second.
- Each allocator that owns shards has its own reminder passed on by every peer, so three owners send three.

The roster and the table [no longer go to all servers at once](roster-deltas.md).
