# A cap with room lost packets behind a relay's standing queue (open if it has little room)

**Found by** the developer (a model) who built [the repayment of backlogs](../kernel-queues.md).

**How it showed.** One relay of three carried half of a cap of 10 Mbps, behind a queue that another sender kept 20 ms long. It dropped 4% of those packets, and 6.7% with three threads.

**Cause.** A thread repaid its backlog whenever it sent over half of the cap divided by all threads of all servers. That says little about whether the cap has room.

**Fix.** The control thread now tells the workers which caps have room. Such a cap has an owner that does not call it busy, and is either far within its default slice, or has a slice with the backlog to spare.
For the second kind the server also asks the owner for [a reserve](backlog-left-behind.md) of the whole backlog, since the spare share could otherwise move to another server just as the queue empties. No message has changed.

**Tests.** `test_nor_does_it_cost_a_cap_with_room_*` in `tests/network`, and `BacklogRoom.*`. `test_a_cap_that_fills_just_as_*` guards the cap.

These are single runs of real processes, in packets a second under a cap of 1,000. In each, the queue then emptied at once, and in the last two rows a flood began at that moment.

| offered; queue | arrived before | after | the flood's first second, before | after |
| --- | --- | --- | --- | --- |
| 500; 20 ms | 481 | all | | |
| 850; 20 ms | 815 | all | | |
| 940; 20 ms | 887 | 903 | | |
| 800; 80 ms | 675 | 680 | | |
| 400, and 400 on another server; 45 ms | 763 | 760 | | |
| 700; 75 ms; a flood on that server | 599 | all | 974 | 866 |
| The same, with the flood on another | 612 | all | 940 | 801 |

No second of 22 such runs had over 1,002.

**Cost.** A cap that fills behind such a queue lacks the reserve for a second, as the last column shows. Its next second had 98%.

**What failed first.** The server asked for a reserve as soon as its slice could spare that much. The owner's cut then took the room away, so the cap paid both ways by turns: 541 packets of 800, against 579.

**What remains.** A slice with less room than about four times the backlog still repays, and so does a server with no slice or no owner: `BacklogDebt.KnownIssue*`.
The reserve alone would do while the owner answers. The slice's room is what keeps the cap if the report never arrives.
