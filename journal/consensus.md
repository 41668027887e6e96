# Consensus: driving libraft

## The problem

The configuration needs a replicated log that the simulator can run unchanged, that fails over in about 150 ms (slices
do not move without a leader), and that never holds up the event loop on which leases depend. libraft 0.22.1 has an
IO-free core, `raft_step()`. Only that core is used: its libuv backend cannot be simulated.

## Shape

libraft keeps only the terms of entries, so starting it afresh from the log in memory is cheap. The adapter does that
whenever a follower takes in a snapshot, a member list or a term. That replaces libraft's snapshot installation and
configuration rollback, where reading the source had turned up the most trouble.

The leader sends its own small *beat* beside Raft's appends. Raft's heartbeat is an append: it queues behind bulk data,
and under load a follower answers only after a sync. The beat carries the stable position at once, confirms reads, and
shows the leader a follower that has lost entries.

Forwarded commands are applied at most once with no table in the snapshot. A command is tied to one term, whose leader
ignores repeats, and goes to a later leader only after an entry of a later term has been applied without it. A table of
sessions in the replicated state was the alternative; it needs an eviction rule, and was not built.

## Faults of libraft, and how each was found

Each has a test in `tests/consensus/raft_adapter_test.cpp`, except the last, which the random schedules cover.

| Fault | Found by |
| --- | --- |
| An answer to a stale append has an uninitialised index | Known before; confirmed in the source |
| A refused pre-vote echoes the candidate's term | The same |
| The commit index can go backwards | The same |
| A late refusal sets the next index below the match index | Reading |
| A vote result is read through the candidate's part of a union in any state | Reading |
| A candidate that times out raises its term with no pre-vote | Reading |
| A follower refuses votes until its own timer ends, or until it has read its promotion | Reading |
| A member list is filed under the first index of its append | Reading |
| An append from before the snapshot lands at the end of the log | Reading |
| A sole voter leads without a new term | Reading. The first workaround left it leading, silent, behind its floor: seed 4953 |
| Progress is kept by place in the member list, so listing voters first swapped two followers' match indexes | Seeds 282, 1545 and 3204 |
| A deposed leader shuts down when an entry that it committed, but that never became stable, is replaced | Seeds 29 and 225 |
| After a newer snapshot, a follower waits 30 s for the next offer | Seed 15 and seven others of the first 300 |

The version is pinned. After 0.22.1, libraft's bc17d89c, fd02017e and f9e37bc3 copy the configurations that 0.22.1 takes over, and bdb3167c
changes who frees a batch of entries. The soname stays, so the adapter would link and then leak or free wrongly. A build from those commits
still calls itself 0.22.1, and the library does not export `raft_version_number()`, so only a package's version can tell them apart.

Debian builds the library without assertions, so the tests were also run against a build with them.

## Failover

From the leader's death until another leads, in 200 simulated runs with three replicas, 0.2-0.4 ms links and 1-2 ms
syncs (`ReplicaTest.FailsOverQuickly`):

| Timeouts | Median | p99 | Worst | Commit |
| --- | --- | --- | --- | --- |
| Random, 100-200 ms | 147 ms | 314 ms | 356 ms | before 52c6f41 |
| In turn, at 120 and 170 ms | 116 ms | 123 ms | 124 ms | 52c6f41 |

About 125 ms had been expected of the first. libraft draws a timeout once and keeps it, and the replica with the
shortest becomes leader, so the survivors hold the longer ones. The tail was split votes. Standing in turn cures both,
and raises the shortest timeout as well.

## Wrong guesses

- *Snapshot chunks arrive in order, since they go by TCP.* The transport does not promise it, and under jitter the
  receiver kept one or two chunks in 150 ms. It now keeps those that come early.
- *A leader that holds its followers is good enough.* With 60% loss it kept them, and the region's simulator saw a group
  at 63% of its cap for 3 s. The leader now counts answers to its beats.
- *A leader that holds a majority of replicas is well enough placed.* One that could hear neither a replica nor most servers
  had no witnesses. The restarted replicas could not catch up, and the region stayed headless for 7 s, until the cut ended.
  Handing over whenever witnesses are lacking would pass the lead round for ever when the servers are simply down. So
  followers say whether they are near most servers, and the leader makes way only for one that is (89cb5e5).
- *A bad leader can be trusted to hand over.* With 60% loss and 200 ms of jitter its orders were lost or out of date, its
  mandate came and went, and a group got nothing for 2.2 s. It now also falls silent, which any path delivers. A leader that
  is only slow (140 ms round trip, 24 servers, `sim run`, three seeds) goes after 0.5 s, and the 12 s run's shortfall falls
  from 5.1-6.3% to 3.9-4.6%.
- *A timeout that has grown may as well hold for everyone.* After 10 s of lost votes, a healed region took up to 3.1 s to elect. Only a candidate now waits
  long, it repeats its requests, and a refusal ends its wait: 0.2 s at worst, in 100 seeds of `ElectsSoonAfterASpellOfFailedVotes`.
- *Making way once in 10 s is enough.* A replica that stayed cut off from the servers won the next election, and kept the lead for those 10 s. The
  limit is meant for a load that follows the lead, so it now holds only for a replica that was well placed in between.
- *A replica can find its peers in the log.* One that had missed a newcomer's arrival could not answer it, and so could
  not get that log. Replicas now send each other their list (dd76720).
- *A replica may be added while another is dead.* Raft is safe, as the newcomer has no vote yet, but leases need three
  of four once it has one, and every server went headless. It is refused.

## The disk

SQLite in WAL mode holds the log, one synced transaction for whatever has gathered since the last. LMDB was not tried:
SQLite was already needed for usage records. The snapshot is a file of its own, so that writing it does not hold the
log's one writer up, and a backup is the same bytes.

With 128 writers on 96 servers (`admin_bench` at dd76720, on 32 cores with a load average near 90 from other work), the
region acknowledged 4,921 changes a second. With one follower killed, so that every change needed the witnesses, it was
4,009. A lone writer's median went from 4.5 to 10.8 ms, because claims to witnesses are paced at 10,000 a second.

## The rules of elections

The leader sends a heartbeat every 20 ms. If the heartbeats stop, its followers campaign in turn: the first after 120 ms, the next
50 ms later. One that is still loading its state campaigns last. A replica that was cut off does not depose the leader on
its return, but one on a slow path that campaigned during the election can force one more. A candidate repeats its requests every 40 ms, and waits while a voter says that it is syncing. It waits longer after each vote that was too slow, up to 3.2 s. The leader hands over when

- it is stopped on purpose, or removed;
- it has heard no majority for 200 ms;
- the others have gone on without its disk, which has failed a write or been behind them for 500 ms;
- its links to a majority answer under 40% of its heartbeats;
- for 150 ms a follower has heard over half of the servers on round trips under 50 ms, and it has not. Overload looks the
  same, so a replica that was well placed as a follower does this at most once in 10 s. If no follower has taken over 100 ms later and the others are a
  majority, it simply stops leading.

Two replicas that are cut from each other elect, replicate and pass the restart gate through a third that reaches both. A leader whose majority rests on such a detour
hands over to that third.

## Votes on slow disks

From a leader's death until another leads, in 100 seeds where each sync takes 290 to 580 ms (`ReplacesALeaderWithinTwoSecondsAndOneTermOnSlowDisks`):

| The candidate | Mean | Worst |
| --- | --- | --- |
| asks once its own vote is synced, and its patience grows by half each term | 5.9 s | |
| the same, but waits twice as long as its own sync took | 3.9 s | |
| **asks at once, and waits while a voter says that it is syncing** (b0c8f8e) | 0.84 s | 1.2 s |

The first two figures come from an earlier test, with no write in flight. A candidate that was silent while it synced let the next follower time out, so nearly every vote was split. Asking at once also
runs the two syncs side by side. It is safe because the candidate leads only once its own vote is synced. A process that crashes before that may campaign in the same term
again with a shorter log, so each vote names the voter's log, and counts only for one that reaches it.

The test then showed a second election in some runs. A leader handed over whenever a write took 500 ms and a follower's had ended a moment sooner. It now measures how long it has been behind them.
