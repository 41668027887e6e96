# The first macvlan on a port marked right bills with a gap

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A router brought up a macvlan on a port, as VRRP does for its virtual address. It had no IPv4 address
and no member. Another member's bill was exact, but had a gap of a second. That happened in each of 12 tries, with `attach`
and `uplinks`, with and without XDP, and again whenever the macvlan had been deleted and made anew. A second macvlan, one
that stayed down, and one on another device gave no gap. Nor did release 0.5.0.

**Cause.** Any further link address on a port counted as a guest's, whose frames may have passed for nothing until the daemon
saw it. But what is for the router's own macvlan keeps its stamp, and pays as it leaves.

**Fix.** Only a macvtap, or an address that none of the router's devices has, counts.

**Test.** `test_the_routers_own_first_macvlan_on_a_port_leaves_no_gap`.
