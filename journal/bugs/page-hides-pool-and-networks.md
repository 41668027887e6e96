# The page left out the pool, and an address's other networks

**Found by** the tester who tried the status page as a new user (a model).

**How it showed.** No server seemed to have any share of a full cap. An address that two networks had was put down to one group.

**Cause.** Only slices were drawn, and a small cap's traffic goes by the pool. An address without a network was looked up among the members without one.

**Fix.** `explain` gives what each server passed beyond its slice, as `pool_bps`, and the groups that have the address on a network, as `on_networks`. The page and the command show both. "In no group" names those groups too.

**Tests.** `PageFigures.AFullCapShows*` and `PageFigures.AnAddressThatSeveralNetworks*`.

**Cost.** Such a look-up searches each network, up to 65,536 of them.
