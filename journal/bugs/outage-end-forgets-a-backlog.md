# The end of an outage ended the reserve for a lost server's queue

**Found by** the tester of the fixes to caps (a model). 0.4.0 has it too.

**How it showed.** A relay's queue stalled, two allocators died, the relay died or restarted, and the allocators returned. When the queue emptied, 7 s after the stall, a second held 110 to 111% of a strict cap.

**Cause.** [Peers kept the room](outage-forgets-a-backlog.md) only while they had no lease, and told no owner. The replica that survived repeated only the notes of its own shards, so those that returned heard of nothing.

**Fix.** `session/reserve_notes`. From level 2, whoever was told of a reserve repeats it to the replicas as *hearsay*: every replica, and the few servers that follow the stalled one in the roster. A new owner takes the largest word of the last second, as an orphan with a fixed end.

I had thought that notes need an order first, lest an echo [bring back a reserve that has ended](ghost-reserve.md). They need none if hearsay is kept apart, is never passed on, and lapses unless repeated. The greeting of the process that had the queue ends it, as it does any orphan.

**Tests.** `Reserves.OutlastAnOutage*`, which was an expected failure, `Reserves.ReachARestarted*`, `Reserves.HearsayOf*` and `Reserves.AreNotKeptAlive*`. On real processes those steps gave 108.5% before and 99.9% after. With all three allocators dead and the relay restarted, it was 103.4% and 99.9%. That is one run each.

**Cost.** While a queue is long, four more datagrams a second from each such node to each replica, for every 34 caps. If a server dies within 1.25 s after its reserve has ended, and the owner changes in that time too, the cap is short by that reserve for up to 10 s.

| weighed, and not built | why not |
| --- | --- |
| Every server repeats every note | A replica would hear each N times, just as it starts |
| The stalled server tells the replicas itself | None may be running until it is dead |
| Owners tell all servers of each orphan, for an outage that follows a server's death | Full links cost many servers their leases at once, and each would then be sent the notes of all. [That case](outage-forgets-a-backlog.md) stays open |
