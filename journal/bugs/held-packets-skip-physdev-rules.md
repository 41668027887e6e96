# Packets that had waited at a bridge lost their port

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** An attached bridge called a firewall whose rules went by port (`physdev`). With a full cap, 5,324 of 8,036 forbidden datagrams passed. With a rule that allowed only the port's own source, nothing did.

**Cause.** A packet came back from the daemon at the bridge itself, and so by no port.

**Fix.** It comes back in at its port, and skips that port's tc filters, which it has passed before.

**Test.** `Translated.test_packets_that_have_waited_come_by_their_port_again_*`. In the finder's case none passes the first rule, and the whole cap the second.

**What failed.** At first the daemon's word on such a packet was taken only at the bridge. By reading, a copy that the firewall made before that used it up, and a drop there kept the daemon waiting. The port now takes it. And in a reload, a port keeps its old program for a moment, so the tester of the fixes for routers (a model) got 977 datagrams past the rule. Such a packet is now dropped if it must wait: `test_none_waits_*`.

**Cost.** The bridge's own firewall, and a capture on the port, see such a packet twice. Putting back a VLAN tag that the bridge took off is untested, as this kernel cannot filter by VLAN.
