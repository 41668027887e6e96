# A late barrier hid the time in which a router was open

**Found by** the second tester of routers (a model).

**How it showed.** 12.5 MB forwarded after a boot without the barrier, and no gap.

**Cause.** A server that starts asks only whether the barrier is there now.

**Fix.** `tidegate barrier` marks the time as a gap if an attached device already has a link and no program.

**Test.** `test_time_in_which_the_router_was_open_is_a_gap`.
