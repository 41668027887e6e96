# What a router forwarded into a member's tunnel was free

**Found by** the tester of routers (a model).

**How it showed.** 402% of the cap, unbilled, also past a block and a stopped server.

**Cause.** Linux clears the incoming device when it wraps a packet, so the outer packet looked like the machine's own.

**Fix.** A tunnel's exit gives every forwarded packet a note, so the attached device below has the outer destination pay.

**Test.** `Layouts.test_tunnel_to_member` in `tests/network/test_attach_layouts.py`.

**Cost.** Only VXLAN was run: this kernel has no other tunnel. WireGuard and IPsec devices get no note, as their lower device may be in another namespace, where `fq` would take it for a time. A member behind one of those still pays no ingress cap.
