# A paused router billed a later interval's bytes to an earlier one

**Found by** the tester of bills (a model).

**How it showed.** On trial, a router's daemon was paused across an interval's end. 0.1 and 10 MB were billed as 10.1 and 0, with no gap. A relay did the same with the first 64 packets after a pause.

**Cause.** The recorder took a server that had not been sampled since an interval's end to have forwarded nothing since. An open router's kernel goes on by itself.

**Fix.** A sample carries the time of the server's last packet. If that is over half a second past the interval's end, both intervals are marked. If the server was open meanwhile, every interval between is marked, and the bytes are left out, as they are after a crash. A relay on one thread now closes the interval before it reads the packets that waited, and so stays exact.

**Tests.** `PauseAcrossIntervalsTest.WhatAnOpenRouter*`, `PauseAcrossIntervalsTest.PacketsOnWaking*` and `BadDisk.APausedServerBills*`.

**Cost.** The bytes of an open server's pause across an interval's end are not billed.

**Ruled out.** Spreading them over the intervals, which would be an estimate, and could make one too high.
