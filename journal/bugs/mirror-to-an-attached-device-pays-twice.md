# A mirror's copy paid its destination at an attached device

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** A download was billed twice, with no gap, and 19 Mbps under a cap of 20 got 8.4 to 12.4.

**Cause.** A copy was known only by its note, which a download lacks, and was spared only its source's cap.

**Fix.** At a mirror's target, a frame pays nothing if it is from or to the link address of the device that has mirrored it. That missed frames of a bridge or a macvlan, as the tester of the fixes for routers (a model) found. So a frame is also a copy if it appears while its original is being traced, or if it comes from a port, or has one of the router's link addresses, that no stack of devices joins to the target.

**Tests.** `Guests.test_a_mirror_of_downloads_to_an_attached_device_*`, and the three `test_nor_does_one_*`.

**What was rejected.** Freeing all frames with another's address would free a pair of mirrors that serves as a wire.
