# Packets that had waited lost their tunnel's key

**Found by** the tester of routers (a model).

**How it showed.** Behind an attached VXLAN device in `external` mode, 50 KB arrived and 12.5 MB were billed.

**Cause.** The key is in the packet's route, which a TAP does not keep.

**Fix.** The program saves the key, and puts it back.

**Test.** `Layouts.test_tunnel_by_routes` in `tests/network/test_attach_layouts.py`.

**Cost.** 8 MB of kernel memory. With options, or a queue on the tunnel, the key cannot be put back safely. Such packets are dropped unbilled in place of waiting.

**Open.** A full cap of 20 Mbps then passes 2% or less, as nearly all its packets must wait: `test_known_issue_packets_wait_before_a_tunnel_*` in `tests/network/test_attach_known_issues.py`.
