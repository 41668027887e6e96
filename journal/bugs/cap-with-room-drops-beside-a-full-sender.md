# A cap with room dropped a little beside a full cap that sent to it

**Found by** the tester of the latest fixes (a model).

**How it showed.** A cap of 100 Mbps got 70 in trains, and 10 from a full cap through the same server. Of 500,000 packets of the trains, three
runs lost 414 to 988. Release 0.4.0 lost 111 and 183.

**Cause.** That server [got no advance](advance-starves-the-other-cap.md), so all its packets needed tokens. A pool takes a chance run of trains for a full cap, and drops some.
But an advance harms the full cap only if the flow queues at that cap's *pool*, and this flow had a slice. Also, a server never reported that the full cap had ceased to matter.

**Fix.** A server tells a cap with room of the other cap's limit only while it has no slice of that one, and reports both changes.

**Test.** `CapWithRoom.KeepsItsTrainsBesideAFullCapThatSendsToIt`. Simulated runs lost 143 of 106,000 packets on average, and twelve now lose none.
On real processes, the finder's case lost 138 and 191 packets in two runs, as 0.4.0 did.

**What failed.**

- Giving the advance back to all, and letting packets keep their asks at the full pool when it is cut: 9 of 40 schedules missed that cap's floor. Granting the advance empties the pool while its tokens still wait.
- Calling a cap full only once its pool has a queue left 83 lost packets.

**What remains.** A sender with under about 600 packets a second on that server uses its pool, so the cap with room still gets no advance there: `CapWithRoom.KnownIssue*`.
