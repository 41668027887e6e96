# Open: translated packets pass an attached macvlan on a bridge

**Found by** the tester of the latest fixes (a model).

**How it shows.** With br_netfilter, a member's packets through destination NAT are neither capped, blocked nor billed, with no gap. 0.4.0 does the same.

**Cause.** By reading, the firewall gives such a frame to the bridge itself, so it never meets the macvlan.

No fix was tried. The bridge's ports could note such frames as unpaid. No test shows it yet.
