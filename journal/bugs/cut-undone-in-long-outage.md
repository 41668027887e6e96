# cut-undone-in-long-outage: an old cap came back 72 minutes into an outage

**How it showed.** A cut from 40 to 10 Mbps was known to two replicas and one server. The replicas died and the server restarted. After 71.6 minutes the region forwarded 40 Mbps.

**Cause.** The surviving replica's version bound travels with its age, which stops at 2^32 microseconds. So the bound seemed to move on with the time, until it was later than the server's start. That proved the old table current, and the server pledged for it.

**Fix.** A bound whose age does not fit is not sent. Answers, roll calls and attestations share that code.

**Tests.** `LongRun.AVersionBoundNeverArrivesYoungerThanItIs`; `Aged.ACutIsNotUndone73MinutesIntoAnOutage`.

**Cost.** None.

**Review.** The first reproduction passes. Every bound is written by the mended code.
