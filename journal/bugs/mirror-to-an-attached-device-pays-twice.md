# A mirror's copy paid its destination at an attached device

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** A download was billed twice, with no gap, and 19 Mbps under a cap of 20 got 8.4 to 12.4.

**Cause.** A copy was known only by its note, which a download lacks, and was spared only its source's cap.

**Fix.** At a mirror's target, a frame pays nothing if it is from or to the link address of the device that has mirrored it.

**Test.** `Guests.test_a_mirror_of_downloads_to_an_attached_device_*`.

**Open.** A mirror of bridged frames to an attached device still pays: `test_known_issue_nor_does_one_of_bridged_frames`. So does one of frames that a bridge or a macvlan above the mirrored device has routed. Freeing all frames with another's address would free a pair of mirrors that serves as a wire.
