# A bridge's new port passed the barrier

**Found by** the tester of routers (a model). It was in no release.

**How it showed.** While the server was stopped, a container joined a bridge. A blocked member reached it at 40 Mbps, with no bill and no gap.

**Cause.** A bridge leaves the payment to its port, which had no program. The barrier saw only the bridge.

**Fix.** A port that the daemon has not seen gets only IP from the machine's own addresses.

**Test.** `Barrier.test_a_port_that_is_new_while_no_daemon_runs_*`.

**Still open,** as in 0.4.0: a tunnel that ends on the router passes the barrier, if the attached device below it is made anew while no daemon runs. To the firewall, its outer packets are the machine's own. Stopping them would also stop the machine's own traffic in that tunnel.
`test_known_issue_a_tunnel_over_a_device_that_is_made_anew_*` shows it, and requires that it ends with the server's start.
