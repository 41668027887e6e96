# A flooded packet paid its destination at each port

**Found by** the tester of routers (a model).

**How it showed.** Four times the bill, and 18% of the cap.

**Cause.** Only the source's end looked for copies.

**Fix.** A core sends all copies in a row, so it knows them by their headers, and later ones share the first one's verdict. If that is at the daemon, they join it there, and leave or are dropped with it.

**Test.** `Layouts.test_download_and_routing_bridge_and_flooding` in `tests/network/test_attach_layouts.py`.

**Cost.** A hash of each packet at a bridge's port. A copy that the daemon reads after the first has gone pays for itself, but is not billed. Paying at the bridge was dropped: bridged frames never pass its hook.
