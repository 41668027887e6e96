# A change of the other end reordered a flow

**Found by** the tester of routers (a model).

**How it showed.** Up to 67 packets were overtaken when the peer became exempt, and up to 3 when it joined a group.

**Cause.** Later packets no longer looked at the waiting ones, or went to wait at the exit.

**Fix.** The daemon drops a waiting packet whose peer has become exempt. A flow with packets that wait at the entry goes on waiting there.

**Test.** `BetweenMembers.test_packets_keep_their_order_when_their_peer_becomes_exempt_or_a_member`.

**Cost.** One more look-up for each waiting packet, while any group is exempt.
