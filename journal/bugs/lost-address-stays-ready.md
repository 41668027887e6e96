# A server that had lost its `data` address stayed ready in three more layouts

**Found by** an independent tester, who tried to break [the first fix](small-wrong-answers-to-clients.md). The third layout came from reading.

**How it showed.** The address was removed. Nothing was forwarded, and `/readyz` stayed at 200: with a next hop of the other family, with `net.ipv6.ip_nonlocal_bind=1`, and with a link-local address whose interface was gone.

**Cause.** The watch bound the address that datagrams leave from, which is a wildcard when the families differ. A missing interface gives `ENODEV`, which it took for a lack of resources.

**Fix.** It binds the `data` address itself, and counts both errors. That costs one more socket at each check of the route.

**Tests.** `test_a_lost_data_address_counts_*` and `test_a_link_local_data_address_*`.

**With `ip_nonlocal_bind`** every address can be bound, so there the watch also asks the routing table whether the address is local (`net/local_address`). It passes the device that its socket is bound to, which covers a VRF; that case was not run.
`test_a_lost_data_address_that_can_still_be_bound_*` was an expected failure before. The interfaces' lists were not used: they lack an address that a `local` route gives, and would withdraw sound servers.
