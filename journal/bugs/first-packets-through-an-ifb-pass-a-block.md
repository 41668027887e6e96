# The first download through a bridge's IFB device passed a block

**Found by** the tester of the fixes for routers (a model). It was in no release.

**How it showed.** After each start or reload, one packet passed unbilled, with no gap.

**Cause.** The bridge gave downloads no note until an IFB device had handed one back. Its port took that one for a packet that it had already seen.

**Fix.** While any filter redirects to an IFB device, the daemon expects returns at each upper device that has outgoing filters.

**Test.** `Bills.test_not_even_the_first_packet_through_a_bridges_ifb_*`.
