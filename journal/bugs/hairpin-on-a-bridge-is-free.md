# What NAT turned back into an attached bridge was free

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** A member sent to a floating address of a host on the same bridge. 401% of either cap passed, unbilled, also past a block and a stopped server.

**Cause.** `br_netfilter` translates at the port, and then bridges the frame past both of the bridge's hooks.

**Fix.** The bridge's ports give a note to each frame for the router. If one comes to another port with that note, it is sent out by the bridge instead, and pays both ends there.

**Test.** `Guests.test_both_ends_pay_for_what_nat_turns_back_*`.

**Cost.** One more program and record for each packet that such a bridge routes. Before Linux 6.6, a port whose incoming filters have taken priority 1 goes without.

**What failed.** At first one packet went unbilled. A frame that has waited for ARP does pass the bridge's outgoing hook.

The tester of the fixes for routers (a model) went back to 0.4.0, which left the ports' programs in place and dropped the packets that had their notes. Once its daemon has gone, a port now sets only a mark that 0.4.0 ignores: `Reload.test_the_last_release_forwards_for_all_*`.

The same tester flooded a port's shaper, and packets whose record was gone were dropped. The bridge now removes such a note: `test_so_do_those_of_a_host_in_no_group_*`. Without masquerading, replies go from host to host, and are free like all frames between the ports.
