# A change of limits looked like a server that came and went

**Found by** a review of the bugs' causes (a model), by reading.

**How it showed.** After `fleet limits` with one allocator down, the others would answer usage calls with 503. With all three up, they would note a lost period.

**Cause.** A book took each step of the roster's version for one server, and suspected a missed server when the count did not fit. Limits step that version too.

**Fix.** A book now goes by whether its replica watched the change, or another's did. See [when a second is whole](../telemetry.md#when-a-second-is-whole).

**Tests.** `UnprovenTimeTest.ARosterThatChangesOnlyItsNumberCostsNoBill`, and `ExactOrMarkedTest.WithNoFaultNoBillHasAGap`, which lets the version leap.

**Cost.** An allocator that was down during a change of the roster needs a leased server's word for each second since, until it has reached one that saw the change.

**Tried and dropped.** Keeping the 503 for that case. Without the count it refused three kinds of bill that were right.
