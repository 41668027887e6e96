# A brief stall at an interval's end billed bytes to the earlier interval

**Found by** the tester of the fixes to state and bills (a model).

**How it showed.** Once, among quick restarts on a starved host, an interval was 20 kB too high and the next as much too low, with no gap.

**Cause.** A server could forward for half a second past an interval's end before either interval was marked. And a relay that stalled between policing a batch and sending it gave the batch the time before the stall.
The restarts were a wrong lead: nine more runs of them misplaced 3 kB at most, within the checker's 150 ms. But that run's traffic had a hole at the interval's end. Pausing five busy servers for 450 ms across an end then misplaced 3,500 bytes in one run of eight. The tester's own run was never repeated, so this is its likeliest cause.

**Fix.** A batch's time is that of its sending, and 100 ms past the end marks both intervals, also if the server is stopping.
Reading found two more ways. A process that starts in an interval's last second billed its first sample there however late that was, which is now marked too. And it skipped a sample that was overdue as it learnt the region's time.

**Tests.** `UsageTest.SoDoPacketsThatLeaveInABriefStall*` and `LastSecondTest.ALateSample*`.

**Cost.** A second's gap in both intervals, where a server forwards on while its sample is 100 to 500 ms late.
