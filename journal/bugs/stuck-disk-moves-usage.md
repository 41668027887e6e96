# A stuck disk moved bytes between intervals

**How it showed.** An independent tester froze a server's file system for 20 s across an interval's end. A group that sent only before the end was billed 42% of its bytes after it, with no gap.

**Cause.** One thread took the samples and wrote them. After a stall, the one sample was spread evenly over the missed seconds.

**Fix.** A second thread takes the sample at each interval's end if the first has not within 20 ms. If even that one comes late, the whole server stood still, so what it forwarded is billed to the interval in which it stopped.

**Tests.** `BadDisk.AServerWhoseDiskIsStuck*` in `monitor_test`, and `StallTest.WhatAServerForwardedBeforeItsPause*` in `telemetry_test`.

**Cost.** A thread that wakes once a second, and one sample in memory for every five minutes of a stall.
