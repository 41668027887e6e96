# A restart or a drain ended the reserve for a stalled queue

**Found by** the tester who kept a record against the promises (a model). 0.4.0 has it too.

**How it showed.** A relay's data queue stalled, and its traffic moved. The operator restarted or drained it. When the queue emptied, a second held 104.5 to 107% of a strict cap.

**Cause.** The new process's first report took the place of [the old one's reserve](backlog-left-behind.md), and a removal cleared it. The datagrams outlive both.

**Fix.** A reserve whose session ends becomes an orphan, which lasts as a dead server's does. Only [the same process](ghost-reserve.md) takes it back.

**Tests.** `Reserves.OutlastTheServersProcess*`, `Reserves.AndItsPlaceInTheRoster`, `Reserves.EndWithTheQueueOfAServer*`.

**Cost.** A full cap stays short by that reserve for 10 s after the restart or reload of a server with a long queue.
