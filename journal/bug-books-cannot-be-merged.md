# Two replicas can differ in an interval for good

**Open.** Both bills are too low, and both show their gap.

**How it shows.** In one interval, a0 alone hears a server that then dies and is removed, and a1 alone hears another. Each keeps its own sums. A replica that is copied from one of them in such an interval also stops asking a third server for it.

**Cause.** A book holds one sum for each group and interval, over all servers. It can take another book's interval only whole, and only if that includes all of its own.

**Test.** `AbsenceTest.KnownIssue*` in `telemetry_test`.

**What was considered.** The two sums do not determine their union, so a fix must keep more. Sums for each server take 96 times the space in the largest region. Keeping statements for two days, as servers do, takes about 6 GB on each replica there.
Choosing one book would make booked bytes fall on the other. None was built.
