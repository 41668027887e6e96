# Four bytes of payload hid an offloaded packet's segments

**Found by** the tester of routers (a model).

**How it showed.** A plain socket with `UDP_SEGMENT` got 445% of a strict cap, and 4% of that was billed.

**Cause.** The program took the first thing that looked like a tunnel's inner IP header for one. If that header ended beyond the packet, it counted no segments at all.

**Fix.** A reading counts only if it agrees with the kernel's number of segments, and the dearest such reading wins, so a false header before or after a true one lowers nothing. An offloaded packet with more IPv6 option headers than the program follows is dropped as malformed.

A twin: a bridge passes on the bytes behind the stated IP length, which were free. They are charged now. The relay and the library share `check_length()`, which already refuses such bytes, and the relay charges each segment that it cuts.

**Test.** `Packets.test_a_payload_that_looks_like_a_tunnel_is_charged_as_its_segments` in `tests/network/test_attach_packets.py`. `Packets.test_bytes_behind_the_stated_length_are_charged_across_a_bridge` in `tests/network/test_attach_packets.py`.

**Cost.** An offloaded tunnel's packet is searched to the end of 96 bytes, and not only up to the first match. A sender can still raise its own charge with a false header that agrees with the count. Tunnel headers of over 96 bytes rest on the kernel's own count, as before.
