# second-wire-stops-the-first: a wire passed nothing, and was ready, after another server tried its device

**How it showed.** A second `tidegate server` on the same AF_XDP devices failed to start, as it should. From then on the first
forwarded no frame, while `/readyz` said 200.

**Cause.** Most likely DPDK's driver, which removes the device's XDP program when it closes a port, whoever loaded it.

**Fix.** A server reserves each Linux device by the name of an abstract socket, before DPDK sees it.

**Test.** `test_a_second_server_on_the_same_devices_*`, which failed without it.
