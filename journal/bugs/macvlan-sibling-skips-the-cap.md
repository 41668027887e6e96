# Unpaid packets to a macvlan's sibling skipped their cap

**Found by** the fixer of the routers' daemon (a model), by reading.

**How it showed.** After destination NAT from the router's own address, 200% of the source's cap passed. No release had it.

**Cause.** A macvlan over a bridge left the payment to the device below, which never sees what goes to a sibling.

**Fix.** Such a packet pays at the macvlan. So does any, where the siblings' addresses cannot be listed.

**Test.** `Packets.test_caps_what_has_come_in_unpaid_and_goes_to_a_macvlans_sibling`.

**Open.** By reading, a new sibling is not known for up to a second. That second is a gap.
