# What the kernel passes with no daemon is billed at the time of the crash

**Open.** Under an outage policy the kernel forwards alone, and keeps one count for each cap. The next daemon bills that to the second of the crash, and the time between is a gap.
The total is exact, but one interval has the bytes of all, which can move a 95th percentile or cross into the month before.

**A fix** needs a count for each interval in the kernel. Spreading the bytes evenly would make the bill an estimate.

**Test.** `TakeoverTest.KnownIssue*`.
