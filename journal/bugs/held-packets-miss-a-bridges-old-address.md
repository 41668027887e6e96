# Packets that had waited were lost, if they were for a bridge's old link address

**Found by** the tester of routers (a model).

**How it showed.** A guest with a lower link address joined an attached bridge, which took that address. A member with a full cap then got 0 of 5,357 packets through, until its ARP entry was renewed.

**Cause.** A bridge also accepts frames for its ports' addresses. But a packet that has waited comes in again at the bridge itself, where Linux takes any address but the bridge's for another host's.

**Fix.** The entry remembers that the packet was for this host, and says so again.

**Test.** `Guests.test_a_full_cap_goes_on_when_a_guest_gives_the_bridge_another_link_address`.

**Cost.** One bit, taken from the number of the receive queue.
