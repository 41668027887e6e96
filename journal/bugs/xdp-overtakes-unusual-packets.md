# At XDP, a packet that is left to the kernel is overtaken

**Found by** the reviewer who listed the known bugs of 0.4.0 (a model), in the manual.

**How it showed.** Of a batch of 40 packets of one flow, three with IP options arrived last.

**Cause.** The kernel takes its packets only after the driver has sent on the rest of the batch. A flow follows a packet that climbs to wait for its cap, but not one that climbs for being unusual.

**Still open.** Leave `xdp` out if such packets must keep their place.

**Test.** `test_known_issue_a_packet_that_is_left_to_the_kernel_*` in `tests/network/test_attach_known_issues.py`. It requires that all arrive, and the usual ones in order.

**What was tried.** Only reasoning. Such a packet could set its flow's climbing bit too. But only a packet that is policed at tcx clears a bit, and the first to get there does, though others may still be behind it.
