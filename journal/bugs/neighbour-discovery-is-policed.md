# A full cap dropped IPv6 neighbour discovery

**Fixed, except under a very small cap on a server that never holds a packet.**

**How it showed.** A member sent 50 Mbps over IPv6 under a cap of 10. Only 16 of its 27 neighbour advertisements reached the border. Three lost in a row make the border forget the member, and its inbound IPv6 stops though that cap has room. After the fix, 30 of 30 arrived.

**Cause.** ARP was charged to no cap, but neighbour discovery is IP, and was policed like any packet.

**Options.** The last was built first.

| option | verdict |
| --- | --- |
| Exempt it under ARP's limits alone | A way round a cap. Those limits are for each sender on each thread, and a router carries an IP packet further. By arithmetic, one sender on 96 servers would pass 2.8 Mbps, and each further endpoint as much again |
| Drop what exceeds the limit, as for ARP | A gateway with over 200 such packets a second would lose some, even under caps with room |
| Charge it, and let it go first | Exact for any cap. But a server with no slice must ask the owner, so the priority would have to reach lanes, queues, asks and pools |
| Exempt it within a fixed part of each cap, and police the rest | Chosen. No packet fares worse than before, and the strict promise holds |

**Fix.** `node/neighbour_gate` decides for ARP and neighbour discovery, in the server and in the library. Only an unrouted solicitation or advertisement of at most 72 bytes qualifies. It needs room under its sender's limits, and under the worker's even part of 0.2% of each cap that it would pay.

**A wrong guess.** We took 0.8% of a cap to be spare, as the ledger hands out 100.2%. But 0.75% was set aside for threads that freeze inside a system call. That is now 0.55%, so one call carries about a quarter fewer bytes of a small cap. What that costs in CPU was not measured.

**Tests.** `FullCap.*`, `Forwarding.NeighbourDiscovery*` and `LibraryNeighbours.*`.

**Small caps.** The reviewer who listed the known bugs (a model) noted that a worker whose part of the 0.2% is under 72 bytes exempts nothing. On 96 threads, that is every cap under 28 Mbps.
By then minimums had a rank of their own, so the third option was cheap. Such a packet skips its lane, pays the cap, and takes that rank (`Worker::favour()`), as far as its sender's limits allow.
`FullCap.PassesNeighbourDiscovery` failed before at 1 Mbps on four threads. The cost is that these packets are billed, as they were before, and can take up to their sender's allowance from the group's minimums.

**What failed.** That test then failed on a busy machine, and in 6 of 32 runs on crowded cores. A flood's first 200 ms are queued while the cap still seems to have room, and the rank counted only against a full cap's short queue.
Such packets now have a line of their own, and the highest rank is taken in behind that first queue too. It then passed 96 of 96 such runs, unchanged.

**Even shares.** The tester of the clients' record (a model) saw over half of the solicitations lost in an outage, at 2 Mbps. They went first only in a pool. On an even share they joined the back of a queue of 280 ms, and expired.
The tester's guess, and then ours, was that they were refused for lack of room. Letting them wait longer changed nothing. They now go first at a slice too, and keep their rank when their own address is the flooded one.
`ThinShare.PassesNeighbourDiscovery*` passed 19 to 38 of 100 before at 2 to 20 Mbps, and now 99 or 100. At 1 Mbps on 24 servers, 3 are lost as before.

**Open.** A server that never holds a packet has only lanes, which know no ranks: `LibraryNeighbours.KnownIssue*`.
