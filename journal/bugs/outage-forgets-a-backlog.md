# An outage ended the reserve for a stalled queue

**Found by** the tester who kept a record against the promises (a model).

**How it showed.** One relay of 24 had a stalled data queue, and its traffic spread over all. Two allocators died, and the queue emptied on top of the even shares: 103% of a strict cap.

**Cause.** [The reserve](backlog-left-behind.md) was only in the owner's ledger.

**Fix.** `session/peer_reserves`. From level 2, a server without a lease tells its peers of each backlog that it cannot repay. While they have no lease either, they take their shares of what is left.

**Test.** `Reserves.AreKeptByThePeers*`.

**Cost.** A datagram to each peer every 250 ms, or with each heartbeat while the backlog changes. Backlogs of under 0.25% of a second's cap are not told.

**Not built.** Pledges could carry it, but a proof may lack that server's pledge, and the outage policy needs none.

**A server that was lost before the outage** tells nobody, so its owner now does: `Reserves.AreKeptThroughAnOutage*`. Peers keep at least 5% of their shares.
