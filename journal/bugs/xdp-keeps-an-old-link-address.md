# XDP kept sending to a neighbour's old link address

**Found by** the tester of routers (a model).

**How it showed.** With 60,000 routes, a member that moved to another link address lost up to 1.05 s of its download.

**Cause.** Notices about neighbours are too frequent to make XDP stand aside, so the old address held until the next copy of all routes.

**Fix.** `NeighbourWatch` reads those notices, and XDP stands aside for the ones that change or remove a known address. That takes about 10 ms.

**Test.** `InTheDriver.test_nor_does_a_neighbours_new_address`.

**Cost.** The kernel forwards from each such change until the next copy.

**A twin.** The daemon's probes of stale neighbours cleared their flag `extern_learn`. It now leaves such entries alone: `test_leaves_a_neighbour_to_the_routing_daemon_*`.
