# Packets into another member's tunnel paid their source twice

**Found by** the second tester of routers (a model).

**How it showed.** 11 to 12 Mbps of 20, and some were overtaken. 0.4.0 did not cap the receiver at all.

**Cause.** The source paid at the tunnel, and again with the destination at the device below.

**Fix.** A packet that waits at the exit goes through the tunnel unpaid. An exempt far end does not free it.

**Test.** `Tunnels.test_packets_between_members_pay_their_source_once` and `test_an_exempt_far_end_*`.

**The headers.** At first the source was then charged the outer length, so packets of 300 bytes got 86% of its cap. The daemon has one length for all of a packet's caps, and they share tokens, so a second length would have changed the protocol. Now both pay the inner length while the destination's lane has room, and the kernel takes the headers from that lane. `test_so_do_those_whose_tunnel_ends_at_a_member` fails without that.

**Cost.** While the destination's cap is full or has no lane, both still pay the outer length. The source is always billed the inner one.
