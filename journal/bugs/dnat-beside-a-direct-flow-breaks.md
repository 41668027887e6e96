# A translated connection behind an attached bridge broke

**Found by** the tester of the latest fixes (a model). Release 0.4.0 has it.

**How it showed.** With `br_netfilter` and a full cap, a session through NAT of its port stopped, if the member also sent to that host untranslated, or if the bridge had a macvlan and the firewall dropped some of its packets. UDP in fragments arrived with another source port.

**Cause.** Those packets still waited at the entry, and [lost their tracked connection](attached-bridge-breaks-dnat.md) there. So did all, if only the bridge's own setting called the firewall.

**Fix.** Translated packets are a flow of their own, which waits only at the exit. The port remembers the first fragment's port. Beside another BPF program, a group still may have only [so many unseen](packets-past-the-exit-skip-the-cap.md). A packet beyond those pays for one that is missing, and is dropped.

**Tests.** All five in `tests/network/test_attach_bridges.py`, which failed before.

**Cost.** Beside another program, each translated packet that the firewall drops beyond that allowance costs the group one more.

**What was rejected.** Only by reasoning. Dropping without paying would never make room again, if the group sends nothing else. Undoing the translation would take more than an address and a port, as for ICMP's errors.
