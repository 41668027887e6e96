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
2. **Servers forget too.** A restarted server does not testify until a leader, confirmed after that start, has informed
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

## Why it holds

Take a stable entry and a replica X that has forgotten it. Within the fault model, every majority has a replica that has
forgotten nothing.

- If the entry became stable by being on every replica, that replica refuses any candidate without it.
- Otherwise half of the witnesses knew of it, and a majority of replicas stored it. If X passes by replicas, one of the
  others reports it. If X passes by witnesses, it has fenced more than half of them, so one either reports the entry or
  would have refused it. X then votes for no log behind that position, which is all that holding the entry would do.

The fence assumes fewer than 10,000 elections that no answering replica or witness has seen. This is an argument, not a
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
| The floor on votes | 236, 18 | `AnOldOrEmptyDiskWaitsForTheOnlyOtherHolder` and three more |
| Waiting for stability | 25, 4 | `WithoutServersAChangeNeedsEveryReplica` and three more |
| The fence's jump | 0, 1 | `FencesOffALeaderThatCountsAForgottenAcknowledgement` and one more |
| Witnesses obey the fence | 0 | The same |
| Replicas are fenced first | 0 | `FencesReplicasBeforeWitnesses` |
| Restarted witnesses do not count | 16, 1 | `AColdStartWaitsForEveryReplica` |
| The joint list of witnesses | 0 | `NewWitnessesCountOnlyOnceTheOldKnowOfThem` |
| No vote in a term that may be forgotten | 0 | `DoesNotVoteInATermWhoseVoteItMayHaveForgotten` |
| A new term when a follower has lost entries | 92 | `AnOldOrEmptyDiskCatchesUpUnderALiveLeader` |
| A new leader's reads wait for inherited commands | 692 | `TwoReplicasRestartWithoutTheThird` and two more |
| Reads confirm the leader | 123 | `ACutOffLeaderServesNoRead` |
| A command goes to one term at a time | 1,639 | `AppliesOnceWhatItForwardsManyTimes` |
| No resending after a jump to a snapshot | 270 | None |

Four rules guard races too narrow for the random schedules to hit. Three of their tests were written after seeing that,
and check that the rule is followed rather than show a loss without it.

The schedules also found a stall (seed 3876 before dd76720): a replica being removed had the longest log, and set a floor
that no candidate could reach. The gate now ignores the logs of those that cannot stand. To make that safe, voters change
only when a majority of the new list holds every entry.

## The price

With a replica down, changes need half of the witnesses, and a cold start of everything needs every replica. Neither can
be avoided while a restart must also work with one replica missing: the two replicas that run cannot tell these cases from
the one at the top of this page. Witnesses that write to their own disks would lift the second, at the cost of a sync on
every server for every such change, and of trusting those disks. `--trust-disk` leaves the decision to the operator.
