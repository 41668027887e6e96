# Masquerading made downloads exempt

**Found by** the tester of connectors (a model).

**How it showed.** 402% of a cap, unbilled, where the provider's exempt range held the router's address.

**Cause.** The peer was looked up after NAT.

**Fix.** The machine's own address is never an exempt peer of a forwarded packet, in the kernel or at the daemon.

**Test.** `Packets.test_a_download_is_not_exempt_for_the_address_that_nat_gives_it` in `tests/network/test_attach_packets.py`.

**Cost.** A download from a truly exempt peer is charged if it is masqueraded. NAT to an exempt pool that is not the router's own still makes it free.
