# A guest on a macvtap of an attached card passed a member's block

**Found by** the tester of routers (a model).

**How it showed.** A virtual machine in no group had a macvtap on the attached card. 2,700 of its 2,700 packets reached a member at three times the cap, while that was blocked, and while the server was dead. The bill was 0, with no gap.

**Cause.** A macvtap stays in the router's namespace, and so does its socket. Both its link address and its frames counted as the router's own.

**Fix.** A macvtap's link address is not the router's, and a frame from a socket of no family is a guest's. The same scene now passes 891, 0 and 0 packets, with an exact bill.

**Test.** `Guests.test_polices_a_guest_on_a_macvtap_both_ways`.

**What is left.** The router's own IPv6 on that device can make it [the wrong owner's](macvlan-container-passes-a-block.md) while no daemon runs, until the guest sends a packet. The tester of that fix (a model) got 100 of 100 uploads past a dead server so. The test turns IPv6 off on the macvtap, as you should, and that case has none. An ipvtap shares the card's link address, as an [ipvlan](ipvlan-container-passes-a-block.md) does.
