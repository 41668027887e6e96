# Two packets were overtaken in a rolling upgrade of routers

**Found by** the checker in `tests/promises`, before 0.4.0.

**How it showed.** Two of 10.1 million packets arrived out of order.

**Cause.** Not traced. Other ways to be overtaken have been mended since, but none is known to be this one.

**Still open.** It has not been made to repeat.

**Test.** `test_known_issue_a_flow_stays_in_order_through_handovers` in `tests/network/test_attach_known_issues.py` reports any such packet, and allows two in a flow. It has not shown one.

**What was tried.** Only that test.
