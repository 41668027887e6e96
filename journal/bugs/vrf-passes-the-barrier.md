# A new device in a VRF passed the barrier

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** A server crashed, and its attached device was made anew in its VRF. All 44 uploads of a blocked member passed.

**Cause.** To the firewall such a packet comes in by the VRF, which the daemon had seen.

**Fix.** On a machine with a VRF, the barrier also goes by `meta sdif`, which is the device itself. So do the rules for a shut device and for tunnels, which had the same fault. A VRF that is made later is an unseen device, and so is barred whole.

**Tests.** `test_a_device_that_is_made_anew_in_a_vrf_*` and `test_nor_does_a_tunnel_over_one_in_a_vrf`. They are skipped on a kernel without VRFs. In the emulator both failed before, and the tester's steps now pass no packet. No test shuts a device in a VRF.

**Cost.** Two more rules for each routed packet, and one for the machine's own, only where there is a VRF.
