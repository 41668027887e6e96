# A copy that the firewall made took a packet's bill

**Found by** the second tester of routers (a model).

**How it showed.** With nftables' `dup`, an upload that the firewall then dropped was billed in full, with no gap. Fragments paid for both copies.

**Cause.** The copy has the note, and leaves first. Only tc's mirrors were known, and no field that a program can read tells the copy from a routed packet.

**Fix.** The daemon reads where nftables' rules send copies. A device counts as a mirror's target. For a neighbour, the barrier gets a chain on the firewall's output hook, which a copy passes and a routed packet does not. That marks the copy by its priority.

**Tests.** `Packets.test_a_copy_that_the_firewall_makes_is_not_billed`, and the two after it.

**Cost.** Two threads read all rules at the start, and after a change that names `dup` or `TEE`, or is too large to follow. A router without such rules gets no chain.

**What failed.** At a device that got copies, a routed packet was taken for one if the firewall had restored its hop limit. The tester of the fixes for routers (a model) found that. Its link address now tells: `test_what_is_routed_to_a_copys_target_*`.

**Left,** by reading: rules of `iptables-legacy`, a `dup` whose target comes from a map, a copy that is made after source NAT, and the copies until the daemon has read a new rule.

**What was rejected.** Marking all output that has no socket and another host's source needs no rules, but would free what IPVS forwards.
