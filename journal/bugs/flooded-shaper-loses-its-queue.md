# A shaper that drops a flood loses the packets in its queue too

**Found by** the fixer of [busy-core-empties-a-shaper](busy-core-empties-a-shaper.md) (a model).

**How it showed.** An IFB device held 20 of a member's packets while it dropped 100,000 of another's, on the same core. 18 of the 20 were lost.

**Cause.** Nothing tells of a dropped packet, so the flood's records push out those of the packets that wait. A packet without its record is dropped at the exit.

**Fix.** A source that holds three of a new record's four possible places leaves the fourth alone. And a flow that is known to pass a queue shares its own old record in place of overwriting it.

**Tests.** `Guests.test_packets_outlast_a_queue_*` and `test_they_outlast_their_own_flows_flood_too`.

**Cost.** A shared record has the time of its last packet, so a few packets do not pay for their delay.

**Open.** By reading, floods of several customers at once still push records out. So does a customer's own flood, of many flows or at a bridge's port.

The fourth place was at first spared only while its record counted as needed, which is 4 s, so a flood of 6 s cost 15 of the 20 packets. It is now spared until its packet has been seen to leave. That flood then cost none in two runs, and one packet in a third. By reading, a later packet of the waiting flow itself takes the place. `test_known_issue_they_outlast_it_*` allow half to be lost.

**Since 0.6.0.** The records that a flood displaced went with [the design](../ports.md), and so did their tests.
