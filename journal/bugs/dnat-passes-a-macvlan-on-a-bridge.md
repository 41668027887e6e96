# Translated packets passed an attached macvlan on a bridge

**Found by** the tester of the latest fixes (a model). Release 0.4.0 has it.

**How it showed.** With `br_netfilter`, a member's packets through destination NAT were neither capped, blocked nor billed, with no gap.

**Cause.** The firewall gives such a frame to the bridge itself, so it never meets the macvlan.

**Fix.** The bridge's ports note the frames for the macvlan, and the bridge lets those that it gets in their place come in unpaid. The barrier lets a port without a program reach only the machine.

**Test.** `Layouts.test_macvlan_on_a_bridge`, which had 278% of the cap. The finder's case now has 99.9%, an exact bill, and nothing past a block or a stopped server.

**Cost.** That bridge and its ports get an incoming program. By reading, after a return to 0.4.0 they drop such packets until the router is detached.

**Not this bug.** With NAT of the port alone, TCP through such a macvlan fails without any server too.
