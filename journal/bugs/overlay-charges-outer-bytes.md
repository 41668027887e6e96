# Packets to a member beyond an overlay paid their outer length

**Found by** the second tester of routers (a model).

**How it showed.** 80% of the cap with small packets, and a fifth if the tunnel made three copies. It came with [another fix](tunnel-between-members-pays-twice.md), and no release had it.

**Cause.** Every tunnel left a waiting packet's payment to the device below.

**Fix.** A tunnel stops that once its packets are seen to meet no cap below, unless some have.

**Test.** `Tunnels.test_small_packets_to_a_member_beyond_an_overlay_*`.
