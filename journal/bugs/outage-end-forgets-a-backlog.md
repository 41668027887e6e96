# The end of an outage ends the reserve for a lost server's queue

**Open.** 0.4.0 has it too.

**Found by** the tester of the fixes to caps (a model).

**How it showed.** A relay's queue stalled, two allocators died, the relay died or restarted, and the allocators returned. When the queue emptied, 7 s after the stall, a second held 110 to 111% of a strict cap.

**Cause.** [Peers keep the room](outage-forgets-a-backlog.md) only while they have no lease, and tell no owner. The replica that survived repeats only the notes of its own shards, so those that return hear of nothing.

**Not tried, for lack of time.** Every replica could repeat all its notes, and servers could send theirs to the replicas. Notes need an order first: the last to arrive wins, so an echo would bring back a reserve that has ended, and [hold a sound cap low](ghost-reserve.md).

**Test.** `Reserves.KnownIssueOutlastAnOutage*`, an expected failure.
