# A busy core dropped all that waited before an exit

**Found by** the second tester of routers (a model).

**How it showed.** Behind an incoming shaper with 0.4 s of queue, 353 of 3,725 packets arrived while the same core forwarded 150,000 others a second. No release had this.

**Cause.** Each note took the place of the core's oldest record, and a packet whose record is gone is dropped.

**Fix.** A note takes the least needed of four places. Records of packets that have left go first, and those before a known queue last.

**Test.** `Queues.test_packets_outlast_a_queue_before_their_exit_*`. The tester's scene then passed 3,724.

**Cost.** 128 KB for each core. At first all notes of a device with a filter counted as before a queue, and a flood that the firewall dropped pushed them out. Now a flow counts so once one of its packets has come late. A flood that the same shaper drops can still push records out.
