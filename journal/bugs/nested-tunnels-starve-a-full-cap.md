# Open: nested tunnels starve a full cap

**Found by** the tester of the routers' fixes (a model).

**How it shows.** A router's uplink was three VXLAN tunnels, one inside the other. An upload of 15.6 Mbps under a cap of 10 got 2 to 3% of the cap, in eight runs. Flows under their caps passed, and the bills were right. A plain uplink was right too.

**Cause.** Not traced. The layout was not run at that rate without tidegate. It has no test yet, and no fix was tried.
