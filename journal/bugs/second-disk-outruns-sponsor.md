# second-disk-outruns-sponsor: a replica ran on a second disk behind its sponsor's back

Mended for two disks in one machine that has not rebooted. It was found when [the orderly restart](restart-after-zone-loss.md) was designed, and has been played only in the simulator.

1. One replica and most servers are cut off. A second replica stops in order, and leaves its note with the third.
2. It starts on another disk on the far side of the cut, and saves a change there.
3. Within five minutes it returns on the first disk, beside its sponsor, and renews leases by the caps from before that change. No change is lost.

The sponsor's side gets exactly the messages that it would if the replica had been off. So only the far side could prevent it.

| option | why not |
| --- | --- |
| A replica that cannot reach every other waits five minutes before it saves a change | Its disk says nothing of the note, so every start with one replica down would wait |
| Bind the note to the machine's memory | The second disk may be in another machine, and the note must outlast a reboot |
| Give up the note | After the loss of a zone, any restart of an allocator would stop all capped traffic until the zone is back |

**Test.** `OrderlyStopTest.KnownIssueItsDiskIsNotBelievedOnceAProcessHasRunOnAnotherBesideTheZone`.

**What the argument does not cover,** as the tester of the fixes to leases (a model) read it. It holds if the cut is total, and no server on the sponsor's side heard the second process.
It shows that the sponsor cannot tell, and not that there is no fix: the first and third options close it, at a cost in availability.

**Fix.** Nor did it cover two disks in one machine. An allocator now notes in `/dev/shm` how far it has applied, and the next process believes the sponsor only once it has applied as much.
The test is `OrderlyStopTest.ItsDiskIsNotBelievedIfTheMachineRemembers*`. It costs a small write to memory, ten times a second at most.
