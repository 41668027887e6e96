# Packets into another member's tunnel paid their source twice

**Found by** the second tester of routers (a model).

**How it showed.** 11 to 12 Mbps of 20, and some were overtaken. 0.4.0 did not cap the receiver at all.

**Cause.** The source paid at the tunnel, and again with the destination at the device below.

**Fix.** A packet that waits at the exit goes through the tunnel unpaid. An exempt far end does not free it.

**Test.** `Tunnels.test_packets_between_members_pay_their_source_once` and `test_an_exempt_far_end_*`.

**Cost.** Such a packet is charged its outer length, though it is billed its inner one.

**Open.** That has an expected failure in `tests/network/test_attach_known_issues.py`. Packets of 300 bytes get 86% of the source's cap in `test_known_issue_packets_into_another_members_tunnel_*`.
