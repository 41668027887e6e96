# With XDP, one flow took two of a route's next hops

**Found by** the tester of routers (a model).

**How it showed.** Of 16 TCP connections to an address on two hosts, 4 were reset.

**Cause.** XDP chose among next hops by a hash of its own. Any packet that it left to the kernel went by the kernel's.

**Fix.** XDP leaves such routes to the kernel.

**Test.** `InTheDriver.test_spreads_flows_over_equal_routes_as_the_kernel_does`.

**Cost.** XDP saves nothing on those routes, such as a default route over two uplinks.

**Not built.** The kernel's hash has a secret key, and `bpf_fib_lookup()` is only for programs under the GPL.
