# Removing a dead server erased its gaps

**How it showed.** A server forwarded while the allocators were away, and died. After `fleet remove --powered-off` the interval showed 0 bytes with no gap, and `explain` called it complete.

**Cause.** A server outside the roster was taken to have left with its last booked statement.

**Fix.** Each replica notes when it first saw the server gone, and takes an earlier time from its peers. Unless the last statement was a stop, the gap runs to there.

**Test.** `UsageTest.ADeadServersGapOutlivesItsRemovalAndEndsThere` in `telemetry_test`.

**Cost.** One more table, in format 1. Servers that an earlier release removed read as they did.

**Review.** The fix gave a replica that had missed an orderly removal a gap for good, which the others lacked. See [absent-replica-misjudges-gaps](absent-replica-misjudges-gaps.md). The first reproduction passes, and books that release 0.2.0 wrote round a drain, a crash and a removal give the same bytes and gaps after the upgrade.
