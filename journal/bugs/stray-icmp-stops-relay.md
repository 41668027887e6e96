# Two ICMP errors from a stranger stopped a relay

**Found by** the tester of guards (a model).

**How it showed.** Two errors with an MTU of 68, about a datagram that the relay had never sent, stopped even 100-byte packets for 59 s of
75. The relay stayed ready.

**Cause.** The sockets are not connected, so Linux hands them every error that quotes their port. Nothing read the quoted destination, and
any MTU from 68 up was believed.

**Fix.** The outlets and the probes both ignore an error unless it quotes the next hop's address and the port that they sent to. An IPv4 MTU
counts as 552 at least, as in Linux. IPv6 already stopped at 1,280.

**Tests.** `test_errors_about_other_traffic_are_ignored` and `test_no_error_stops_small_packets` in `tests/network/test_mtu.py`, in both
families.

**Cost.** A real link of under 552 bytes is not followed. Whoever can forge an error about the real next hop can still lower the MTU to 552
for up to a minute, as with any host.

**What failed.** The finder also proposed a short belief for a link that only traffic has found. I left that, as behind a firewall that
stops the probes it would lose and bill packets every two seconds.
