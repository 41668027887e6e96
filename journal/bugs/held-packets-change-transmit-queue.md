# Packets that had waited left by another transmit queue

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** With two transmit queues on the uplink, 69 of a flow's 13,863 datagrams were overtaken.

**Cause.** Linux picks the queue by the one at which a packet came in, and a TAP makes that the first.

**Fix.** The program saves it, and puts it back.

**Test.** `Packets.test_so_it_does_the_ring_*`.

**Open.** With `xps_cpus`, which many drivers set, Linux goes by the sending processor instead, and that is the daemon's. The tester of the fixes for routers (a model) had 71 of 13,592 overtaken. A program cannot set that field, and no other fix was tried. `test_known_issue_packets_that_have_waited_keep_a_transmit_queue_*` shows the change of queue.
