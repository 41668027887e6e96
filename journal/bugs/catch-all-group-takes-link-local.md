# A catch-all group took a bridge's link-local packets

**Found by** the tester of connectors (a model).

**How it showed.** Broadcasts were billed to it, and its block stopped other customers' IPv6.

**Cause.** Only the source's end spared addresses that stay on the link.

**Fix.** The destination's does too.

**Test.** `Packets.test_a_blocked_catch_all_group_does_not_stop_what_stays_on_a_bridges_link` in `tests/network/test_attach_packets.py`.

**Cost.** None.
