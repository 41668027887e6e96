# second-disk-outruns-sponsor: a replica ran on a second disk behind its sponsor's back

It was found when [the orderly restart](restart-after-zone-loss.md) was designed, and has been played only in the simulator.

1. One replica and most servers are cut off. A second replica stops in order, and leaves its note with the third.
2. It starts on another disk on the far side of the cut, and saves a change there.
3. Within five minutes it returns on the first disk, beside its sponsor, and renews leases by the caps from before that change. No change is lost.

The sponsor's side gets exactly the messages that it would if the replica had been off. So only the far side could prevent it.

| option | why not |
| --- | --- |
| A replica that cannot reach every other waits five minutes before it saves a change | Its disk says nothing of the note, so every start with one replica down would wait |
| Bind the note to the machine's memory | The second disk may be in another machine, and the note must outlast a reboot |
| Give up the note | After the loss of a zone, any restart of an allocator would stop all capped traffic until the zone is back |

**A first fix** covered two disks in one machine. An allocator notes in `/dev/shm` how far it has applied, and the next process believes the sponsor only once it has applied as much: `OrderlyStopTest.ItsDiskIsNotBelievedIfTheMachineRemembersMore`.

## A second fix, in `792ebf92`, which was undone

The first option need not hold up every start. A word now counts only with a quarter of the witnesses that have seen no new fence. So a process whose fence has reached over three quarters has voided every word, whichever disk it is on. Only one that reaches fewer waits out the five minutes.
Leases go on meanwhile, by attestation. The name on the disk no longer decides who waits, which also ended [the wait of a cold start](cold-start-waits-for-sponsor.md).

Each option was built, and played through the tests of consensus, `ScriptedZoneLoss.*` and 100 new seeds of `zones` from 5,400,001. No option failed a seed that the old code passed, as the schedules seldom come this way.

| option | what it broke, besides the tests of the word itself |
| --- | --- |
| Wait five minutes unless every witness answers | Four tests of cold starts, which lack a few servers |
| The same, with a word and a wait of 5 s | The same four. Nor would a word outlast a reboot |
| No word | Two stories, in which an orderly restart stopped all capped traffic for good |
| Wait unless three quarters answer; a word needs a quarter | Nothing, once witnesses on empty disks counted as answering |

**Why it was undone.** We had guessed that only writes would wait, as a leader drops dead witnesses within seconds. CI's storms seed 3910 showed otherwise. Two of six servers died while there was no leader, and two allocators then started without the third.
They reached two thirds of the witnesses, so neither served, and all capped traffic stopped for what would have been five minutes. 0.5.0 recovers at once. The loss of one zone of three leaves exactly two thirds, and is far more likely than this bug.

## A third, in `2f076d22`, which was undone too

A word counted only with half of the witnesses, so that the usual majority of them voided it with no wait. The expected failure passed.
But a replica leaves a word only when it reaches half of the witnesses or fewer, so this comes to almost no word at all. In all six seeds of `ScriptedZoneLoss.TheFloorIsOwed*` a full cap got 0% after an orderly restart, and in `.TrafficReturns*` nothing was forwarded.

No other fraction helps. Let a word need the part w of the witnesses. An orderly restart beside fewer stops all capped traffic, and so does a start that reaches over half of them but no more than 1 - w, as it must wait.
The first set is empty only at w = 0, and the second only from a half. Both have a majority of allocators, so both are owed the floor.

## Open

`OrderlyStopTest.KnownIssueItsDisk*` keeps it. That argument leaves one way, which was not built: such a start serves leases at once, and only holds back changes for the five minutes.
Its leader would have to be told, and keep the list of witnesses as it is meanwhile. With a quarter for w, a start without one zone of three would then refuse writes for five minutes, which is far more likely than this bug.

A second model read both arguments and found them sound. The one on fractions covers only rules that count witnesses and hold back leases, so it does not prove that the bug cannot be mended.
