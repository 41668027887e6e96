# Unpaid packets to a macvlan's sibling skipped their cap

**Found by** the fixer of the routers' daemon (a model), by reading.

**How it showed.** After destination NAT from the router's own address, 200% of the source's cap passed. No release had it.

**Cause.** A macvlan over a bridge left the payment to the device below, which never sees what goes to a sibling.

**Fix.** Such a packet pays at the macvlan. Where the siblings' addresses cannot be listed, as over VXLAN, so does any for an address that the device below has not just seen.

**Test.** `Packets.test_caps_what_has_come_in_unpaid_and_goes_to_a_macvlans_sibling`.

**Open.** By reading, a new sibling is not known for up to a second. That second is a gap.

**What failed.** At first all packets paid at such a macvlan. The tester of the fixes for routers (a model) found that those between members then paid twice: `Tunnels.test_so_they_do_by_a_macvlan_over_it`.
