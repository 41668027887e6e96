# A device that returns with its old index passes the barrier

**Since [ports](../port-devices.md):** The next start marks that time as a gap, also in a bridge. The rest of this page is about release 0.5.0.

**Found by** the tester of routers (a model).

**How it showed.** While no daemon ran, a device that was made anew with its old index forwarded without caps. Before Linux 6.6, so does one that has been in another namespace.

**Cause.** The barrier knows a device by its index and its name.

**Fix.** A daemon that stops in order, and has no successor, shuts the barrier for all routing through its attached devices.

**Still open** after a crash, and for a bridge or its port. It ends when the server runs, which the unit sees to a second after a crash.

**Tests.** `test_a_device_with_the_index_of_the_old_*` and `test_known_issue_nor_does_one_with_the_index_of_the_old_*` in `test_attach_barrier.py`.

**Cost.** A stop runs `nft` three more times.

**What was tried.** With `conf.default.forwarding` at 0, which outlasts both a crash and a flush of the rules, a new device stopped IPv4 uploads. But all of 2,679 downloads passed, and all IPv6. A BPF program at netfilter's forward hook would outlast both too, but Linux refused one that reads the packet, as it is not under the GPL.
The rest is reasoning. nftables can read nothing that the program writes but a packet's mark and priority, and nothing else of a device but its group. All are the operator's.
Shutting a bridge would stop the machine's own packets that cross it to a veth. Entries that lapse unless the daemon renews them would stop sound traffic whenever `nft` is late, and would end `forward-all` at a crash.
