# Packets that had waited took another uplink

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** A router had two uplinks, and ECMP by ports. While a member's cap was full, about half of its connections moved to the other one. Behind NAT, each of those was reset.

**Cause.** Linux picks the route by the network card's hash, which a packet loses on its way through a TAP.

**Fix.** The program saves the hash, and puts it back. One that Linux would have made anew is left to Linux, as any that a program sets counts as a hash of the ports.

**Test.** `Packets.test_a_connection_keeps_its_uplink_*`, in which 14 of 30 moved before. In the finder's case none of 20 does, by IPv4 or IPv6.
