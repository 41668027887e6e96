# Tracing lost the rest of a datagram that the router was cutting

**Found by** the tester of routers (a model).

**How it showed.** Behind NAT, 1 fragmented datagram in 400 was lost, and all of them while any queue waited.

**Cause.** The original of a traced packet was dropped. Linux takes that for a failure, and frees the remaining fragments.

**Fix.** The original is redirected to no device, which frees it and reports success.

**Test.** `Packets.test_datagrams_that_the_router_cuts_arrive_whole_while_it_traces` in `tests/network/test_attach_packets.py`.

**Cost.** None. `TC_ACT_STOLEN` was proposed, and not tried: as far as I know tcx takes it for "go on", which would send the packet twice.
