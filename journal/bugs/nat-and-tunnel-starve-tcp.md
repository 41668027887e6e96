# TCP between members starved through NAT and a tunnel

**Found by** the tester of the fixes for routers (a model).

**How it showed.** A member behind VXLAN and masquerading downloaded from another member at 18 to 35% of its cap, in six runs of six.

**Cause.** Its packets came in for the router's own address, and so unpaid. Like [those out of a tunnel](tunnel-to-tunnel-pays-twice.md), they then paid their source twice.

**Fix.** The same. The tester's download now gets 18.6 Mbps of payload under its cap of 20.

**Test.** `Tunnels.test_so_does_tcp_that_is_translated_*`.
