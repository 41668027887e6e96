# A flow overtook itself by the daemon's other TAP

**Found by** the tester of the record (a model), as a lead.

**How it showed.** After a pause of the daemon, packets were overtaken by 130 ms as their peer ceased to be exempt and their group had no limit. It did not repeat for the tester, so that it was this is likely, and not proved. With a slow daemon, an address that joins a group of 10 Gbps after a pause shows it every time.

**Cause.** Packets without a cap, or with a small one, take one TAP, and those of a large cap the other. The daemon read both in turns, so a flow that changed its TAP passed its own backlog.

**Fix.** Each handover has a number, and the daemon merges the two TAPs by that.

**Test.** `test_packets_do_not_overtake_by_the_other_tap_*` in `tests/network/test_attach_order.py`.

**Cost.** A backlog in one TAP now delays the packets in the other too. It was not timed.

**What was left out.** Keeping a flow's TAP by its hash would have moved other flows with that hash, and so reordered those.
