# Many first quotas that are set late in a month bind late

**Open.** The first count of a page of 128 groups adds up the month so far, and a replica reads 2,000 rows in each of its ten looks a second. So from the
second week on it counts one page in each look at most. [The figures](../quotas.md#measured) are 370 to 1,000 groups a second. It happens once, and
counts for the customer.

**A fix** would keep every page's sums, which a region without quotas would then pay for, or make them on another thread.

**Test.** `PoolCounts.KnownIssueManyFirstQuotas*`.
