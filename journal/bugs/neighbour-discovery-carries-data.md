# Neighbour discovery carried data past a block

**Found by** the second tester of routers (a model).

**How it showed.** A blocked member sent 43 Mbps through a bridge, unbilled. No release had this.

**Cause.** Such packets were free at any size and rate.

**Fix.** Each cap has 0.2% of itself for them, and at least 2,500 bytes a second. The rest pay.

**Test.** `Packets.test_neighbour_discovery_carries_next_to_nothing_*`.
