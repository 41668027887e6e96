# Downloads into a tunnel with an `fq` queue passed caps and blocks

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** A gretap to a member crossed the attached card, and had `fq`, which `net.core.default_qdisc` can give it. 714 of 714 downloads passed at twice the cap, and all while it was blocked. The bill was 0, with no gap.

**Cause.** Such a queue would take a note for a time, so the tunnel writes none. It also erases the incoming device, so the card took the packet for the router's own.

**Fix.** A tunnel in a container writes none either, and its packets are told by having no socket. That rule now also holds once a packet has gone into a tunnel with such a queue.

**Test.** `Tunnels.test_caps_what_goes_into_one_whose_queue_can_carry_no_note`. It skips on a kernel without `fq`, and was run in the emulator.

**Cost.** By reading, what the router itself sends into that tunnel without a socket, such as ARP, pays the far end's cap. The rule stays on until the daemon is replaced.
