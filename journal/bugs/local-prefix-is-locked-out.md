# Wide local prefixes were policed

**Found by** the tester of guards (a model).

**How it showed.** A blocked member could not reach a router's /23 or /64.

**Cause.** The own addresses were a set, into which only prefixes of up to 256 were spelt out.

**Fix.** They are a trie of prefixes.

**Test.** `Packets.test_a_blocked_member_reaches_all_of_the_routers_own_prefixes` in `tests/network/test_attach_packets.py`.

**Cost.** A look-up in it for each packet whose first byte is that of such a prefix.
