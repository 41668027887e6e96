# With alternative names, XDP forwarded past `rp_filter` and with forwarding off

**Found by** the tester of guards (a model).

**How it showed.** All 178 forged packets passed.

**Cause.** Linux attaches by any name, but the checks picked devices by their main names, and so checked none. The barrier, the watch on
queues and the check for bonds compared names in the same way.

**Fix.** A start replaces each name by the main one. A device that is renamed later makes the server unready, and a name in `xdp` that is no
device's main name is an obstacle.

**Tests.** `test_knows_a_device_by_any_of_its_names`.

**Cost.** None.
