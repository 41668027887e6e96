# A driver's batches halved a flow between members

**Found by** the second tester of routers (a model).

**How it showed.** With NAPI, 8 to 10 Mbps of 20, and over 260 packets overtaken. No release had this.

**Cause.** A flow could have only four unpaid packets on their way to an exit. But Linux runs the incoming hook for a whole batch before it routes any.

**Fix.** For a millisecond, a flow may have 64 more. See [packets-past-the-exit-skip-the-cap](packets-past-the-exit-skip-the-cap.md).

**Test.** `BetweenMembers.test_a_flow_that_comes_in_a_drivers_batches_*`.
