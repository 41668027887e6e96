# A tunnel with a multicast group passed the cap

**Found by** the second tester of routers (a model).

**How it showed.** 401% of the cap, unbilled, also past a block.

**Cause.** Multicast got only the note that Linux removes from the machine's own packets.

**Fix.** Whatever may be for the machine gets the short note too.

**Test.** `Tunnels.test_caps_what_comes_by_its_multicast_group`.
