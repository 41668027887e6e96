# What an outgoing filter dropped was billed, with no gap

**Found by** the tester of routers (a model).

**How it showed.** A tc filter on the uplink dropped a member's 1 Mbps for 10 s. All of it was billed.

**Cause.** Filters run after the bill. No queue counts their drops, and one traced packet in 1,024 is too few to find rare ones.

**Fix.** All packets of a device are traced, unless the daemon has just found that it and those below it have no other outgoing filter or program. It checks the devices in use every 0.1 s, and more slowly if there are over 25.
A tcx program that is attached under traffic comes without a notice, so it makes one gap.

**Left.** A chain of the firewall at the outgoing hook of a lower device, such as a VLAN's card, is still only sampled.

**Tests.** `Bills.test_does_not_bill_the_few_packets_that_an_outgoing_filter_drops` and `test_a_program_that_is_attached_under_traffic_is_a_gap`.

**Cost.** A copy of each member's packet on a device with other outgoing filters. It was not timed.

**Not built.** The counter of `clsact` would give a gap and not an exact bill, and misses tcx programs.
