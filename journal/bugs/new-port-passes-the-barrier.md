# A bridge's new port passed the barrier

**Found by** the tester of routers (a model). It was in no release.

**How it showed.** While the server was stopped, a container joined a bridge. A blocked member reached it at 40 Mbps, with no bill and no gap.

**Cause.** A bridge leaves the payment to its port, which had no program. The barrier saw only the bridge.

**Fix.** A port that the daemon has not seen gets only IP from the machine's own addresses.

**Test.** `Barrier.test_a_port_that_is_new_while_no_daemon_runs_*`.

**So did a tunnel** that ends on the router, if the attached device below it was made anew while no daemon ran, as in 0.4.0. To the firewall, its outer packets are the machine's own, and stopping them would stop the machine's traffic in that tunnel too. So the barrier and the tunnel's programs now tell each other by a packet's priority: the one marks what comes in at such a device, the other what is forwarded into the tunnel. `test_a_tunnel_over_a_device_that_is_made_anew_*` shows it. The machine's own packets pass one more rule each way.
