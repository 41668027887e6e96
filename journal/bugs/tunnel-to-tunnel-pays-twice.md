# Packets from one member's tunnel into another's paid their source twice

**Found by** the second tester of routers (a model).

**How it showed.** A sender with 30 Mbps offered 40 to a receiver with 20. 14.5 to 15.3 Mbps arrived, and up to 3 packets were overtaken in 3 s.

**Cause.** A packet that came out of a tunnel paid its source at the next tunnel, and again below that when it waited for its destination.

**Fix.** It goes through unpaid, as [others do](tunnel-between-members-pays-twice.md), unless it is free. That had to wait until the source paid only the inner length there, and once for all copies.

**Test.** `Tunnels.test_packets_from_one_tunnel_into_another_*`.
