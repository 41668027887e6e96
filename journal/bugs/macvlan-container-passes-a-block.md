# A container's macvlan passed caps and blocks

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** The macvlan lay on an attached device, or on its bridge. The container sent a member 402% of its cap, unbilled. The member reached it past a block in fragments, and with any packet once the server had stopped.

**Cause.** The container's packets have no incoming device, like the machine's own. And those for it meet no exit, though fragments, and all packets without a daemon, came in unpaid.

**Fix.** A frame is not the machine's if both its IP source and its link address are another's. At a device that is not guarded, fragments count as [unseen](packets-past-the-exit-skip-the-cap.md), and those beyond the allowance also pay at the entry. Without a daemon, only frames for the machine's link addresses come in there. A macvlan on a bridge now counts for its ports.

**Tests.** `Guests.test_caps_what_a_container_sends_*` and `test_a_blocked_member_reaches_it_*`.

**Cost.** [A group's first datagram](large-datagrams-to-new-peers.md) can pay twice for its fragments beyond 6,000 bytes. It is billed once.

**Without a daemon,** nobody lists the machine's link addresses. A first form took each new one for a container's, and silenced the router's own new macvlan. A second guessed by whether the device had macvlans before, and the tester of the latest fixes (a model) got 893 of 893 packets from a new container past a stopped server. From Linux 6.13 a program can ask for a socket's namespace. So the programs now learn whose an address is from the first IP packet that it sends, and guess only until then: `test_a_stopped_server_passes_nothing_to_or_from_a_new_container` and `test_so_it_does_beside_an_older_macvlan`. By reading, that also tells what a container sends by an ipvlan.

**Open.** That guess is wrong for a container that has sent nothing yet, not even IPv6's announcements (`test_known_issue_nor_to_one_that_has_sent_nothing_yet`), and always stands before Linux 6.13. Without a daemon, `bpf_redirect_peer()` still takes frames that are addressed to the router, as any may be for a new address: `test_known_issue_a_stopped_server_passes_nothing_*`.

**What failed.** Fragments that the firewall kept for over a millisecond paid twice in the first form, so a flow may now have 68 unseen: `test_fragments_that_the_firewall_keeps_*`. The kernel's helper for routes could tell the machine's addresses, but only programs under the GPL may call it.
