# Packets to the router are policed behind a veth without an address

**Found by** the tester of the fixes for routers (a model).

**How it shows.** A bridge reaches the router by a veth pair, and the router's address is on `lo`. A member's packets to it are capped and
billed, and dropped under a block or while the server is stopped. Release 0.4.0 did the same.

**Cause.** A veth without an address was taken for a switch's in user space, and so for a last exit.

**Fix.** One that a route names counts as having an address.

**Test.** `Guests.test_the_router_answers_a_blocked_member_*`.

**Cost.** For each veth pair inside the namespace with an end that has neither an address nor a bridge, the kernel searches all routes once a second.
