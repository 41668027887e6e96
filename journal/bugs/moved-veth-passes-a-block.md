# A container's packets passed every cap, if its veth had been up on the router

**Found by** the tester of routers (a model). It was in no release.

**How it showed.** 401% of a cap passed, with no bill and no gap, also past a block. After a reload, the container lost all forwarded traffic.

**Cause.** The moved end [keeps its program](moved-device-keeps-memory.md), and the daemon never cleared that device's traits. So the program marked the container's packets as the router's own, with notes that a later daemon did not know.

**Fix.** The daemon clears the traits of each device that has gone. A new daemon, and `detach`, clear all those of the earlier ones, for a device that moved while none ran.

From Linux 6.13, the program also sees that their sockets are of another namespace.

**Left.** Before that, or if it only forwards them, such a container's packets pass until a daemon runs. An earlier daemon whose memory has another layout is left alone.

**Test.** `Setup.test_such_a_program_leaves_the_containers_packets_alone`.
