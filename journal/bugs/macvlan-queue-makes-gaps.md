# A macvlan with a queue over a bridge marks sound bills as gaps

**Found by** the second tester of routers (a model).

**How it showed.** Every second with traffic was a gap, though the bill was exact.

**Cause.** What a macvlan sends to a sibling [passes no later hook](macvlan-neighbour-is-not-billed.md). With a queue, all its packets are billed before that, and later drops cannot be seen.

**Still open.** Put the queue on the bridge's port.

**Test.** `test_known_issue_a_macvlan_with_a_queue_*` in `tests/network/test_attach_known_issues.py`. It requires the exact bill.

**What was tried.** Nothing.
