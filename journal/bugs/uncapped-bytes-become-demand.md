# uncapped-bytes-become-demand: a group that gets a cap looks flooded

**Fixed for TCP.** Found in a trace of a real router, whose demand leapt to 18 times the cap early in a slow start.

**Cause.** A core reports what it has spent since its last report. It makes none while a group has no cap, so its first one
held all of those bytes. The lane then lost its queue or closed. `scripts/bench-tcp` lifts the cap between its cases, so
this fits the [two slow starts](slow-start-outruns-its-slice.md) that ended at 3 and 26%.

**Fix.** A core that has not reported for a second leaves out what is more than a few credits. Four runs of eight flows at
2 Gbps and 100 ms, on a busy machine, went from 100, 102, 79 and 98% to 101, 99, 95 and 91%, with no such leap.

**The collapse, reproduced.** With the fix taken out, and `tbf` run in between, the lane took TCP for a flood in nine runs of twelve. Two
of the six at 2 Gbps and 100 ms got 32 and 17% of the cap. HyStart's counters did not move in those: each of the eight flows had one
recovery from loss. The script counts no loss in its warm-up, which is why such runs seemed to lose nothing. With the fix, twelve
runs of that case had no such state and got 92 to 99%, beside `tbf`'s 91 to 100%.

**What is left.** Only a TCP packet does so, since other traffic could redraw the simulator's schedules, which were not checked
again. So its first report is still too high, as is any after less than a second with no cap. `FastTcp.KnownIssueNorIsWhatWasNotTcp` shows the first.

**Test.** `FastTcp.WhatPassedWithNoCap*`.
