# A driver's small losses were billed with no gap

**Found by** the known issues of 0.4.0.

**How it showed.** With too small an MTU at a veth's other end, a flow of 5 Mbps was billed for as long as it lasted, and a few packets left no gap.

**Cause.** At XDP, the kernel's own packets made up for the missing frames in the device's count. At tcx, nothing read the driver's count of drops.

**Fix.** The exit program counts the kernel's packets too, and a lost carrier counts as a loss. XDP stands aside at once for a driver that stops taking its frames. At tcx, drops that no traced packet explains start tracing and make a gap. **Open:** the frames until then are billed. A loss that a driver does not count is found only once it adds up to a quarter of a second of XDP's traffic, or that pauses, so its gap can come late.

**Test.** `Bills.test_a_few_packets_that_a_driver_drops_leave_a_gap` and `InTheDriver.test_gives_no_frame_to_a_driver_that_has_stopped_taking_them`. In `test_known_issue_does_not_bill_what_the_outgoing_driver_refuses`, 2.8 MB were billed before, and 0.45 MB now.

**What was tried.** A tracepoint would be exact, but runs for the whole machine, so it was not tried. One frame that a veth refused among 27,000 made its gap within 1.5 s, as that driver counts it. No driver at hand loses a few frames uncounted.
The counters cannot tell such frames from those in the ring. A smaller allowance would mark sound bills behind a driver that counts late, and a pause for the ring to empty would hand the kernel more than it can forward.
