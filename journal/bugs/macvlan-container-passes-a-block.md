# A container's macvlan passed caps and blocks

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** The macvlan lay on an attached device, or on its bridge. The container sent a member 402% of its cap, unbilled. The member reached it past a block in fragments, and with any packet once the server had stopped.

**Cause.** The container's packets have no incoming device, like the machine's own. And those for it meet no exit, though fragments, and all packets without a daemon, came in unpaid.

**Fix.** A frame is not the machine's if both its IP source and its link address are another's. At a device that is not guarded, fragments count as [unseen](packets-past-the-exit-skip-the-cap.md), and those beyond the allowance also pay at the entry. Without a daemon, only frames for the machine's link addresses come in there. A macvlan on a bridge now counts for its ports.

**Tests.** `Guests.test_caps_what_a_container_sends_*` and `test_a_blocked_member_reaches_it_*`.

**Cost.** There, a flow's first datagram pays twice for its fragments beyond 6,000 bytes. It is billed once. At first all of it did, so a name server's answers got a third of the cap: `test_so_do_those_of_new_flows`.

**Open.** By reading, an ipvlan has the machine's link address, and so is still taken for it. Without a daemon, `bpf_redirect_peer()` still takes frames that are addressed to the router, as any may be for a new address: `test_known_issue_a_stopped_server_passes_nothing_*`.

**What failed.** The tester of the fixes for routers (a model) found two faults in the first form. Fragments that the firewall kept for over a millisecond paid twice, so a flow may now have 68 unseen: `test_fragments_that_the_firewall_keeps_*`. And a stopped server took the router's own new macvlan for a container's: `test_the_router_answers_by_a_macvlan_*`. Without a daemon, the rule now holds only at devices that had a macvlan or another program before. There, an address on a new macvlan of the router's is still silent. Elsewhere, a container that starts meanwhile is not stopped.
