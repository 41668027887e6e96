# A tunnel over a bridge passed its member's cap

**Found by** the second tester of routers (a model).

**How it showed.** 401% of the cap, unbilled, also past a block and a stopped server.

**Cause.** The bridge dropped a note that named no payer. The attached port then took the wrapped packet for the machine's own.

**Fix.** A forwarded packet that has no incoming device keeps a note.

**Test.** The row `tunnel_to_member_and_routing_bridge_*` in `test_attach_layouts.py`.
