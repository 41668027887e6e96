# Open: a translated connection behind an attached bridge breaks

**Found by** the tester of the latest fixes (a model).

**How it shows.** With br_netfilter and a full cap, a session through NAT of its port stops, if the member also sends to that host untranslated, or if the bridge has a macvlan and the firewall drops some of its packets. UDP in fragments arrives with another source port. 0.4.0 does the same.

**Cause.** By reading, those packets still wait at the entry, and [lose their tracked connection](attached-bridge-breaks-dnat.md) there.

No fix was tried. A translated packet should wait at the exit or be dropped. No test shows it yet.
