# Open: packets to the router are policed behind a veth without an address

**Found by** the tester of the fixes for routers (a model).

**How it shows.** A bridge reaches the router by a veth pair, and the router's address is on `lo`. A member's packets to it are capped and
billed, and dropped under a block or while the server is stopped. Release 0.4.0 did the same.

**Likely cause.** A veth without an address is taken for a switch's in user space, and so for a last exit.

**A fix to try.** Count a device that a route names as having an address.

**Test.** `test_known_issue_the_router_answers_a_blocked_member_*`.
