# A restart on slow disks

## The problem

A restarted replica took no part in leases until it had read from a leader. If it completed the majority, that took a fence, an election and a barrier: five or more synced writes in a row.
With 287 ms disks, a group got nothing in a second for which the floor was owed (`loads`, seed 7002947).

Leases need less than that. A running replica may be far behind, and is still counted. What they rest on is that **any majority has a replica that names a version with every acknowledged change**.
So a restarted replica needs to learn such a version, its *restart bound*, and no leader has to tell it.

## Options

| Option | Why not |
| --- | --- |
| Quicker elections alone | [Built](consensus.md#votes-on-slow-disks). The writes still come one after another, and outlast 2 s on slow enough disks |
| Take the survivor's version | The dead leader and the restarted replica may have acknowledged a change of which the survivor does not know |
| Use the attestation that servers get | It covers every entry in the survivor's log. While clients write to slow disks there is always one in flight, and only a leader can decide it |
| Sync the stable position before acknowledging | It doubles each write's time, and an old disk forgets it all the same |
| **Acknowledge only what one survivor can find** | Chosen (f9a009d). It costs a write one more round trip between replicas, and no sync |

## The rule

A change is acknowledged once a majority knows that it is *evident*: every voter knows it to be stable, or half of the witnesses know of it. A replica that has been current since its own start
can then poll the witnesses, and leave out the rest of its log. Its answer holds for a restarted replica if the poll began after that start.

- **Why a majority must know that it is evident**, and not only that it is stable: a leader could otherwise count the word of a replica's last process for a change that became evident after the poll.
- **An entry that half of the witnesses know of is stable**, though its leader died before saying so. With slow disks on the servers too, that is common. A replica that holds it applies it.
- **The restarted replica must have that version, and the attester's roster and list of replicas.** At first it only had to name the version (f9a009d), which kept traffic flowing from an old disk too.
  But it then renewed leases and promised ballots before it had caught up, which the project rules out. Of 60 seeds of the test below, 16 with old disks and 3 with intact ones that had missed the last change now wait for the election.
- **Voters change only once the whole log is evident**, so a replica that is being removed can tell, and attests to nothing. If it is cut off it may not know, so the restarted replica does not believe one that its own list is removing. `RestartBound.NeverFromOneThatIsBeingRemoved` tests it.

This is an argument, not a machine-checked proof. `tests/sim/safety_rules.toml` has the rules that tests guard.

## Figures

Each sync takes 450 ms. Three clients write, a majority is killed, and one replica starts again, on an old disk in three runs of ten.
At f9a009d, in 1,000 seeds of `TrafficIsAtItsFloorWithinTwoSecondsOfARestartThatCompletesTheMajority`, with three or five replicas, the second from 1 s to 2 s after that start held at least 98.8% of the cap.

On real processes, with six servers on a busy machine and a change in flight, one run each:

| from the restart until | before | after |
| --- | --- | --- |
| there is an owner | 2.08 s | 0.30 s |
| there is a leader | 1.62 s | 1.16 s |

## When every replica has restarted

Such a replica knows only what its disk says, so at first it had to attest to its whole log, and a change in flight meant an election. Requiring the witnesses for every acknowledgement would remove that doubt,
but nearly [triple a write's time](old-disks.md#the-price) on quick disks, where an election costs little. So a leader whose disk is slow marks the set of witnesses in the log as *required*, and takes the mark away when they are gone.
No entry behind such a set is acknowledged unless the witnesses know of it.

From a power cut of all three replicas, with clients writing, until slices may pass the even share; the median and worst of 20 seeds, with the same disks:

| start again | servers' disks | without the mark | with it |
| --- | --- | --- | --- |
| all three | quick | 1.5 s (2.6) | 0.7 s (0.7) |
| all three | slow | 1.9 s (2.6) | 0.7 s (0.7) |
| two | quick | 2.0 s (2.5) | 1.4 s (1.5) |
| two | slow | 1.9 s (3.5) | 1.9 s (1.9) |

The traces also showed a replica that had just voted setting a fence, which undid the election. It now waits while it syncs.

## What still needs a disk

- Two replicas that have both restarted must pass the gate by a fence: up to three writes in a row. Slower disks than these would take over 2 s.
- A replica whose disk lacks an acknowledged change waited for a leader, until it could [fetch that from a peer](bugs/lagging-replica-waits.md).
- Witnesses that have restarted cannot show an entry to be stable, so a power cut of the whole region during a write needs an election.
