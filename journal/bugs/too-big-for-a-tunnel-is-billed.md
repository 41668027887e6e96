# A frame that was too big for a tunnel was billed, and so was its error

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** A guest's port was bridged to VXLAN. Nothing of 500 full packets arrived, and the bill had 750,000 bytes of egress and 288,000 of ingress, with no gap.

**Cause.** The tunnel turns that very packet into the ICMP error, and takes it in with its note. At the guest's port it looked like the wrapped packet.

**Fix.** ICMP that comes in at a tunnel with that tunnel's own note is the machine's.

**Test.** `Tunnels.test_bills_neither_a_bridged_frame_that_is_too_big_*`. The finder's case now bills nothing, by IPv4 or IPv6.
