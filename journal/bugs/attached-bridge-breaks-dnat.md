# Packets that waited at an attached bridge lost their tracked connection

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** With `br_netfilter`, TCP through destination NAT got 0.2 to 0.4 Mbps of 50, and IPv6 datagrams in fragments were lost.

**Cause.** The firewall's first hook runs at the port, before the bridge's own. A packet that came back from a TAP had been translated or put together already, and passed that hook again as a stranger.

**Fix.** While `bridge-nf-call-iptables` or `-ip6tables` is on, packets that come in at a bridge wait only at their exit. The upload then got 48.0 Mbps.

**Test.** `Packets.test_packets_keep_their_tracked_connection_*`. Its first form passed without the fix too, as no packet had to wait.

**Cost.** A full cap there now judges each IPv4 fragment alone, as elsewhere: at twice the cap, whole datagrams fell from 19.7 to 5.0 Mbps of 20. Packets over the cap are routed before they are dropped. Those [beyond what may come in unpaid](packets-past-the-exit-skip-the-cap.md) still wait at the entry.
