# Downloads into a PPPoE session passed caps and blocks

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** The router ended a member's PPPoE session on an attached card. 714 of 714 downloads passed at twice the cap, and all while it was blocked. The bill was 0, with no gap. Uploads were right.

**Cause.** PPP erases a packet's incoming device, so the card took the frame for the router's own.

**Fix.** A PPPoE frame counts as forwarded if it has no socket, and its source is not one of the router's addresses.

**Test.** `Sessions.test_polices_a_pppoe_session_*` in `tests/network/test_attach_modules.py`. It skips on a kernel without PPP, and was run in the emulator.

**Cost.** By reading, a source on the same router is billed at the PPP device, and so also for what the destination's cap then drops. That is as between two routers.

**Not built.** The PPP device could give the card a note. But nothing tells whether a card follows, and a note does not survive compression. With [ports](../ports.md), a frame without a socket pays whatever its source, so source NAT frees none. The row `attach_lan0__pppoe__downloads_from_the_routers_address` passed on Debian's 6.12 in the emulator.
