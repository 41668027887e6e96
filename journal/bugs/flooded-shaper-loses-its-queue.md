# A shaper that drops a flood loses the packets in its queue too

**Found by** the fixer of [busy-core-empties-a-shaper](busy-core-empties-a-shaper.md) (a model).

**How it showed.** An IFB device held 20 of a member's packets while it dropped 100,000 of another's, on the same core. 18 of the 20 were lost.

**Cause.** Nothing tells of a dropped packet, so the flood's records push out those of the packets that wait. A packet without its record is dropped at the exit.

**Still open.** Shape on the last device, or keep the queue short.

**Test.** `test_known_issue_packets_outlast_a_queue_before_their_exit_*` in `tests/network/test_attach_known_issues.py`. It requires an exact bill, and that the flow goes on afterwards.

**What was tried.** Only reasoning. Such a packet could pay anew by its present source, but after NAT that would bill a stranger.
