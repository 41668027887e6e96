# A restart in an outage billed the wrong interval, or nothing

**How it showed.** A server that restarted without a majority billed the whole outage to one later second. A second stop lost it all, and its byte metrics stayed at 0. `forward-all` with no table billed nothing and left no gap.

**Cause.** A server took the time only from a majority, sampled nothing until then, and then stated the time since its stop to have been empty.

**Fix.** It takes its first time from any replica or peer. If nobody has it, it samples each second all the same, and files those seconds later; what it cannot hold is a gap. Idle time ends where the process starts.
A second in which it forwarded with no table is a gap, and so is the time in which it could not open its file.

**Tests.** `OutageTest.*`, `UsageTest.AServerThatNobodyCanTellTheTimeFilesItsSecondsLater` and `SecondsWithBytesOfNoKnownGroupAreBilledAndAGap` in `telemetry_test`; `Billing.WhatIsForwardedWithNoTableIsAGap` and `ServersThatRestartWithoutAMajorityLoseNothing` in `monitor_test`.

**Cost.** Up to about 30 MB on a server that nobody can tell the time. Those seconds are cut by its wall clock, so they can be up to a second off the region's.

**Review.** The three reproductions pass. A server whose first question about the time was lost waited 500 ms to ask again, as long as a stop waits, so a quick stop lost what it held. It now asks every 100 ms. The model's stop did not wait as the daemon's does, and now does. The limit of 200,000 counts had no test, and has `AServerWithoutTheTimeHoldsOnlyItsNewestCountsAndTheRestIsAGap`.
