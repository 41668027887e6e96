# The router's own multicast was policed

**Found by** the tester who followed public reports about BPF forwarders (a model).

**How it showed.** A blocked member reached none of the router's groups beyond the link.

**Cause.** Only link-local groups counted as the machine's own.

**Fix.** All multicast comes in unpaid, and pays if it leaves. Its copies pay together.

**Test.** `Packets.test_the_router_hears_its_multicast_groups_from_a_blocked_member` in `tests/network/test_attach_packets.py`.

**Cost.** Multicast over the cap is routed before it is dropped.
