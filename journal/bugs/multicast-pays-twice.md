# Multicast across a bridge paid twice

**Found by** the second tester of routers (a model).

**How it showed.** 58% of the cap, with two attached ports and an uplink. No release had this.

**Cause.** Copies shared a payment only among attached ports, or among the others.

**Fix.** They are kept apart only if the destination has a cap.

**Test.** `Packets.test_multicast_pays_once_for_attached_ports_and_others`.

**Cost.** One more look-up for a packet that pays at an attached port of a bridge.
