# A tunnel whose device was in a container was free

**Found by** the tester of routers (a model). Release 0.4.0 has it for downloads only.

**How it showed.** 400% of the cap passed in each direction, unbilled, also past a block and a stopped server.

**Cause.** A short note was ignored on all that came out of a container, which could forge one. And a packet that such a tunnel wraps has no note and no incoming device, like the machine's own.

**Fix.** The daemon looks behind each veth for a tunnel that was made in the router's namespace, and trusts notes from there. While there is one, a tunnel's packet without a socket is the machine's only if a note says so.

**Test.** `Guests.test_caps_both_ways_through_a_tunnel_whose_device_*`.

**Cost.** The daemon lists each container's devices once a second, and a new tunnel can be free for that long. The member pays for the container's ARP through the tunnel. By reading, it then pays for WireGuard's handshakes too. What the container's own sockets send counts as the machine's.
