# Uploads that a route wrapped in SRv6 were billed their outer headers

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** Each upload was billed 64 bytes too many, with no gap: 20,500 bytes for 12,500, in packets of 100.

**Cause.** Such a route has no device, [like an IPsec policy](ipsec-uplink-is-overbilled.md), and the exit took only ESP and UDP for wrapped.

**Fix.** Any packet but TCP counts as wrapped if it leaves longer than it came, and from the router's own address. SRv6 leaves an offloaded packet whole, so there the segments' lengths are compared. That scene's bill is now exact.

**Test.** `WrappingRoutes.test_bills_the_inner_length_of_srv6` and the next in `tests/network/test_attach_modules.py`. They skip on the tests' kernel, and were run in the emulator.

**Cost.** None is expected. It was not timed.

**What is left.** By reading, SRv6 is billed as it leaves in `inline` mode, with a tunnel source that is not the router's own, and for packets that come in as fragments.

**Since 0.6.0.** An upload is now billed [at its port](../ports.md), before it is wrapped: the row `srv6_to_peer` in `test_attach_layouts.py`. One that comes in as fragments is still billed 64 bytes too much for each.
