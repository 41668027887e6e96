# A packet on its way back was overtaken as its cap changed

**Found by** a full run of CI.

**How it showed.** Packet 120 passed packet 63 by a microsecond as its peer became exempt. A loop that moved a flooded address between two groups had such packets in 4 of 3,700 rounds, up to 1.4 ms late.

**Cause.** The daemon looked a waiting packet up as it released it, and wrote it to the kernel afterwards. If the table changed in between, later packets went by their new cap, or by none, and did not look for it. The gap is as long as the daemon is held up. The test's own veth was suspected, but its times are taken before its queues.

**Fix.** The kernel looks the packet up again as it takes it back, and drops it if it has lost the cap that it was handed over for. The same loop then had no such packet in 1,780 rounds.

**Test.** `test_a_packet_on_its_way_back_*` and `test_nor_as_its_source_changes_group` in `tests/network/test_attach_order.py`, with a daemon that is held up before each write.

**Cost.** One more look-up for each packet that has waited, or two while any group is exempt. It was not timed.

**Open.** By reading, a packet can still be overtaken in the microseconds from that look to the wire. No run has shown it.

**What was left out.** Later packets could follow by their flow's hash alone, whatever their cap. That leaves no gap, but sends every flow through the daemon that shares a hash with a waiting one.
