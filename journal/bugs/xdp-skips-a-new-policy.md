# Packets at XDP skipped a new IPsec policy or firewall rule

**Found by** the known issues of 0.4.0.

**How it showed.** They left in clear until the daemon had seen the change. After a crash in an override, they followed the last routes until that ended.

**Cause.** XDP went on until it was told to stop.

**Fix.** A filter on the daemon's netlink sockets counts each notice, inside the command that causes it. XDP forwards only while its routes are as new as that count, and while the daemon runs. **Open:** a new tcx program, a first table of `iptables-legacy` and IPv6's MTU give no notice, so a thread looks for them, every 10 ms with two devices. They are skipped until then.

**Test.** `InTheDriver.test_a_new_policy_rule_or_route_binds_the_very_next_packet` and `test_stands_aside_once_its_daemon_has_died_in_an_override`. `test_a_new_tcx_program_does_not_wait_*` shows that thread, and `test_known_issue_a_new_tcx_program_*` bounds the rest.

**Cost.** The kernel forwards for about 0.1 s after each change but a neighbour's, and all the time while routes keep changing.
