# A flow overtook itself by the daemon's other TAP

**Found by** the tester of the record (a model), as a lead.

**How it showed.** After a pause of the daemon, packets were overtaken by 130 ms as their peer ceased to be exempt and their group had no limit. It did not repeat for the tester, so that it was this is likely, and not proved. With a slow daemon, an address that joins a group of 10 Gbps after a pause shows it every time.

**Cause.** Packets without a cap, or with a small one, take one TAP, and those of a large cap the other. The daemon reads both in turns, so a flow that changes its TAP passes its own backlog.

**Still open.** It takes a backlog in one TAP. Packets that are sent after the change keep their order.

**Test.** `test_known_issue_nor_do_packets_overtake_by_the_other_tap_*` in `tests/network/test_attach_order.py`.

**What was tried.** Each handover got a number, and the daemon merged the two TAPs by that. The order held, but a large cap's packets then waited behind all others' backlog. The tester of fixes (a model) saw a cap of 200 Mbps get 118 to 140 beside six floods of small packets, where it had 195 to 199. That was worse than the bug, so it was undone.
By reasoning, keeping a flow's TAP by its hash would move other flows with that hash, and so reorder those.
