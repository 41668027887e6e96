# Open: the first macvlan on a port marks right bills with a gap

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A router brought up a macvlan on a port, as VRRP does for its virtual address. It had no IPv4 address
and no member. Another member's bill was exact, but had a gap of a second. That happened in each of 12 tries, with `attach`
and `uplinks`, with and without XDP, and again whenever the macvlan had been deleted and made anew. A second macvlan, one
that stayed down, and one on another device gave no gap. Nor did release 0.5.0.

**Cause.** Not traced.

**Meanwhile,** keep one macvlan up on that port.

**Test.** None yet.
