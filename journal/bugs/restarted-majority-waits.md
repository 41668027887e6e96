# A majority that has all restarted, on slow disks

Fixed, unless a write was in flight. `ScriptedSlowDisks.KnownIssueTwoReplicasThatRestartDuringAWriteMissTheFloor` shows what is left.

**How it showed.** All three replicas were killed and two started again. With syncs of 900 ms, the second after the first two held 84% of the cap, and slower disks made it worse.

**Cause.** A replica attested only once it had passed its gate. With the third replica down that takes a fence: up to three synced writes in a row.

**Fix.** Leases need no fence. An acknowledged change is known to half of the witnesses, which the poll finds, or every voter knew it to be stable. Then it was on every disk before this replica started, and one disk of any majority is not old.
So a replica attests as soon as a majority has answered its gate and [none has a longer log](old-disk-attests.md). The others take their restart bound from it.

Until its gate is passed, its word covers only what was *acknowledged*: a leader may still save a change by an acknowledgement that this disk has forgotten. Servers need the wider word, and wait as before.

An old disk may name an old list of voters. A voter that has left that list holds the command that removed it, or the witnesses know of that command, so the old disk has the shorter log or fails the poll.

**Tests.** `ScriptedSlowDisks.TwoRestartedReplicasNeedNoWriteToReachTheFloor`, with syncs of 1.2 and 5 s. `SharpFaults.NoAttestationLeavesAChangeOut` checks every attestation against the history.

At first the fix made `TrafficIsAtItsFloorTwoSecondsAfterAPowerCutOfEveryReplica` fail in 2 of 400 seeds. With leases back so soon, nobody polled the witnesses any more, and a change that they were still syncing stayed unapplied until the election.
A replica now [polls while a server is ahead of it](unannounced-commit.md).

**Cost.** No message changed.

**What is left.** A change that is on the disks of the two that return, and of which the witnesses do not know, may have been acknowledged, or may yet be lost. Deciding it takes a fence and an election.
With syncs of 1.2 s, the second after the first one held 53% of the cap. With 450 ms, 1,200 seeds with clients writing all kept the floor from two seconds after the start.

**Review.** No old disk passed a cap that was cut in [300 stories](old-disk-attests.md) whose disks were too slow for a fence. Those stories still pass if the attestation ignores what the witnesses know, so they say nothing of that part.

**Review.** A change that was written behind [the mark for slow disks](../slow-disks.md) needs no election, so what is left is one without that mark. A second review found two ways to lack it:

- The mark lapsed 30 s after the last slow write, and taking it away was itself a slow write, which brought it back. So an idle log on slow disks grew by two entries in every 35 s, and was unmarked in between. A disk now counts as slow until a write is quick: `GateTest.DisksCountAsSlowUntilAWriteIsQuick`.
- The disks have only just become slow, as in the expected failure. The two replicas then see the same as if the disks had been quick until the crash, and all three had acknowledged the change. So they may not go by the old cap.
  To go by the new one, they must make sure that it is never undone, even if one of them later returns on an old disk. That takes a synced write, and one of 1.2 s is already too late for the floor.

That argument covers only the groups that the change touches. The others could have their leases at once, but a lease rests on a version of the whole configuration, and that was not changed.
