# A full cap's new lane dropped everything for up to 0.15 s

**Found by** asking why `packet_path_bench ipv4-overloaded` sent packets to the control thread at all. Each full cap's lane lay idle for 120 ms just after it opened.

**Cause.** A core remembers when a cap's bucket will have drained, so that it can drop without reading shared memory. That note outlived the bucket. A quiet cap has a slow lane of up to 250 ms, which a sudden
flow fills. When the cap then got a lane of 2 ms, the core dropped every packet until the old backlog would have drained. The control thread took the hole for a stall, and gave the cap its queue back for 5 s.

**Fix.** A remembered backlog that is longer than the lane's depth is read again.

**Test.** `FullLane.DoesNotIdleForTheBacklogOfTheSlowLaneBeforeIt` passed 60% of the slice in its first 0.3 s, and now passes 97%.
