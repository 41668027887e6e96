# Usage that was kept aside was billed as 0, with no gap

**Found by** the tester of the operator's tools (a model).

**How it showed.** In a region that was created anew, `usage --csv` for an interval before the loss gave 0 bytes and 0 gaps, though the servers kept 400,000 bytes aside.

**Cause.** A report began with the earliest account, which in a new region is no older than the region.

**Fix.** It also begins no later than the earliest second that a server keeps aside.

**Tests.** `EarlierRegionTest.UsageThatIsKeptAside*`.

**Cost.** None.
