# Old disks

## The problem

Raft assumes that a disk never forgets. If a change is on A and B, B returns on an old or empty disk and A is down, then
B and C elect a leader without it. A starting replica cannot tell that its disk is old. Yet after two of three replicas
die, restarting one must bring service back.

## Options

| Option | Why not |
| --- | --- |
| No gate | Loses changes: see the first row of the table below |
| Wait for every other replica | Safe, and kept as one of two proofs. Alone, it leaves "kill two, restart one" without service |
| Wait for a majority's worth of the others | The same with three replicas. With five, and two old disks, it can miss the only holder |
| Servers remember the log's position; a change needs every replica, or a majority of replicas and of servers | The starting point. As stated it has the four holes below |

## What the witness rule lacked

These were found by argument while writing it, and then checked by taking each mend out.

1. **A leader in flight.** A commits with B; B forgets and asks the servers, who know nothing yet; then A reaches them
   and acknowledges. Also, B may vote again in a term that only A knows of. So the gate sets a *fence*: a term at least
   10,000 above any in sight, below which witnesses refuse to help.
2. **Servers forget too.** No leader counts a restarted server until one, confirmed after that start, has informed
   it. The gate fences a majority of replicas before any witness, so no leader below the fence can be confirmed.
3. **A majority of which roster?** An old disk has an old one. The witnesses are therefore named in the log and change
   by a joint entry, as Raft's members do. That also lets the list follow the live servers, so that six of 96 are enough.
4. **Committed is not safe.** An entry that Raft has committed can still be lost, so nothing is applied before it is
   *stable*. Reads and the feed to servers then need no rule of their own.

## Stable, but known only to the leader

The region's simulator found a fifth hole, in 2 of 3,000 schedules at 7c60619. A leader made a change stable through its
witnesses, acknowledged it, and was cut off with most of the servers before any follower had heard that it was stable. The
next leader held the entry but had too few witnesses to apply it. Nothing was lost, yet leased servers went without the
change for as long as the cut lasted.

An acknowledgement now waits until a majority knows that the entry is stable (89cb5e5), so every later majority has a replica
that can apply it. That costs a call on the leader one more round trip between replicas, and no sync. A replica saves that
knowledge lazily, so a restart right after it can still forget it; the change then waits for witnesses as before.
[Slow disks](slow-disks.md) later added one more round trip.

## Why it holds

Take a stable entry and a replica X that has forgotten it. Within the fault model, every majority has a replica that has
forgotten nothing.

- If the entry became stable by being on every replica, that replica refuses any candidate without it.
- Otherwise half of the witnesses knew of it, and a majority of replicas stored it. If X passes by replicas, one of the
  others reports it. If X passes by witnesses, it has fenced more than half of them, so one either reports the entry or
  would have refused it. X then votes for no log behind that position, which is all that holding the entry would do.

The fence assumes fewer than 10,000 elections that no answering replica or witness has seen, and
[no election follows a fence that they may have missed](bugs/fence-chosen-twice.md). This is an argument, not a
machine-checked proof.

## Evidence

A random schedule has 60 faults on 1, 3 or 5 replicas and up to 7 servers: kills, pauses, cuts, loss, repeats up to a
second late, full and stuck disks, and old or empty disks on a minority. A third also change replicas. It checks that
all replicas apply one sequence and that reads are fresh, then heals and requires service from every replica.

At f07deed, seeds 200,001 to 250,000 all passed. None of them had been run before, and the last 10,000 used a build of
libraft with its assertions on.

Each rule was taken out in turn (dd76720, 2,000 seeds). An abort on a broken invariant ends its batch of 25 seeds, so
counts with aborts are lower bounds.

| Rule taken out | Seeds that failed, and aborts | Scripted test that failed |
| --- | --- | --- |
| The minimum log for votes | 236, 18 | `AnOldOrEmptyDiskWaitsForTheOnlyOtherHolder` and three more |
| Waiting for stability | 25, 4 | `WithoutServersAChangeNeedsEveryReplica` and three more |
| The fence's jump | 0, 1 | `FencesOffALeaderThatCountsAForgottenAcknowledgement` and one more |
| Witnesses obey the fence | 0 | The same |
| Replicas are fenced first | 0 | `FencesReplicasBeforeWitnesses` |
| Restarted witnesses do not count | 16, 1 | `AColdStartOfWipedServersWaitsForEveryReplica` |
| The joint list of witnesses | 0 | `NewWitnessesCountOnlyOnceTheOldKnowOfThem` |
| No vote in a term that may be forgotten | 0 | `DoesNotVoteInATermWhoseVoteItMayHaveForgotten` |
| A new term when a follower has lost entries | 92 | `AnOldOrEmptyDiskCatchesUpUnderALiveLeader` |
| A new leader's reads wait for inherited commands | 692 | `TwoReplicasRestartWithoutTheThird` and two more |
| Reads confirm the leader | 123 | `ACutOffLeaderServesNoRead` |
| A command goes to one term at a time | 1,639 | `AppliesOnceWhatItForwardsManyTimes` |
| No resending after a jump to a snapshot | 270 | None |

Four rules guard races too narrow for the random schedules to hit. Three of their tests were written after seeing that,
and check that the rule is followed rather than show a loss without it.

The schedules also found a stall (seed 3876 before dd76720): a replica being removed had the longest log, and set a minimum
that no candidate could reach. The gate now ignores the logs of those that cannot campaign. To make that safe, voters change
only when a majority of the new list holds every entry.

## Power cuts

Until 39e22d0 witnesses kept their marks in memory. With one allocator down, a power cut then stopped the region until it
returned, although a majority and every server were up on intact disks. Since 7d5602f a witness says only what it has synced,
and after a restart it speaks from its disk. That disk can be old too.

| Option | Why not |
| --- | --- |
| Trust a replica that restarts with its files intact | An old image has intact files |
| Trust every server's disk | One old server disk and one old replica then lose a change: the first row below |
| Larger quorums for leader and gate alike | Changes would stop with fewer dead servers than before, though no disk is in doubt. Not built |
| **The gate alone allows for old disks, and only among witnesses that have restarted** | Chosen. With running servers every quorum is as it was |

A change has at least half of W witnesses. A gate needs more than half after taking away F of the uninformed ones, so with at most
F old disks it hears a sound witness of the change. A larger F asks for more servers after a power cut. F = (W + 1) ÷ 4 splits the
spare half evenly: of 96, 24 may be old and 23 may stay off. With one or two witnesses there is nothing to spare.
`AQuarterOfTheWitnessesMayBeOnOldDisksAndNoMore` plays the worst case for seven sizes, and loses the change at F + 1 in each.

Three details:

- **Leaders still count only informed witnesses.** An old disk may have forgotten a fence, and would help a leader below it.
- **Fences are synced too.** Otherwise, after a power cut, a second gate could choose the same fence, below a term that a missing leader holds.
- **A wiped witness saves nothing until it is informed.** If it saved a fence, its next process would look like one that had lost nothing.

A witness answers with its last synced mark while a write is slow, so that it stays on the list. After 2 s, or a failed write, it
falls silent and is dropped.

Seeds 1,001 to 5,500 of the schedules with power cuts, and wiped, old, full and stuck server disks, all passed. With a rule taken out:

| Rule taken out | Of 300 seeds | Scripted tests that failed |
| --- | --- | --- |
| The allowance for old disks | 0 | `AQuarterOfTheWitnessesMayBeOnOldDisksAndNoMore` and three more |
| A wiped witness never testifies | 0 | `AColdStartOfWipedServersWaitsForEveryReplica` and two more |
| Marks and fences count once synced | 6 | `AMarkCountsOnlyOnceItIsSynced` and three more |
| A wiped witness saves nothing | 0 | `AWipedWitnessLeavesNothingToTestifyFrom` |

So the random schedules seldom line up the worst case, and the scripted tests carry these rules.

## The price

With a replica down, a change waits for half of the witnesses to sync. These are the medians of 300 writes in a row, in three runs each, with 16 servers and
the replicas on one disk of a busy machine:

| | 39e22d0 | With synced marks |
| --- | --- | --- |
| Every replica up | 1.9 to 2.3 ms | 2.1 to 2.5 ms |
| One down | 2.3 to 2.9 ms | 5.9 to 7.4 ms |

From a power cut with one replica down to full service takes 1.08 s, against 0.79 s when the three replicas restart alone (`restart_bench 16 3000 150000`,
median of five). If the servers' disks are lost as well, the region still waits for every replica, and `--trust-disk` leaves the decision to the operator.
