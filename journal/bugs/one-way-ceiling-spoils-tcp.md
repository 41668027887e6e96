# A large ceiling spoilt TCP in a small group

**Found by** the tester of connectors (a model).

**How it showed.** One flow got 0.9 of 2 Mbps.

**Cause.** Offloaded packets stayed whole if the member's own slot had a large cap, and that was the ceiling's.

**Fix.** The group's cap must be large too.

**Test.** `Packets.test_offloaded_tcp_under_a_large_ceiling_is_cut_for_its_small_group` in `tests/network/test_attach_packets.py`.

**Cost.** None.
