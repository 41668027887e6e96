# Packets that waited at an attached bridge lost their tracked connection

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** With `br_netfilter`, TCP through destination NAT got 0.2 to 0.4 Mbps of 50, and IPv6 datagrams in fragments were lost.

**Cause.** The firewall's first hook runs at the port, before the bridge's own. A packet that came back from a TAP had been translated or put together already, and passed that hook again as a stranger.

**Fix.** A note from [the port](hairpin-on-a-bridge-is-free.md) shows whether a packet has been translated, or is IPv6 that has been put together. Such a packet waits only at its exit.

**Test.** `Packets.test_packets_keep_their_tracked_connection_*`. Its first form passed without the fix too, as no packet had to wait.

**Cost.** Those packets are routed before a full cap drops them, and their fragments are judged singly. [Some still waited at the entry](dnat-beside-a-direct-flow-breaks.md) at first.

**What failed.** At first all of the bridge's packets waited at the exit. The tester of the fixes for routers (a model) then got 200 to 470 Mbps past a cap of 10 through a transparent proxy, half the cap through a narrow uplink, and nothing through a tunnel in `external` mode. `Guests.test_a_full_cap_at_an_attached_bridge_*` fails with that form.
