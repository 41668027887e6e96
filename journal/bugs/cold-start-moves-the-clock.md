# A cold start with most wall clocks ahead moved the region's clock for good

**Found by** a review (a model), with [wall-clock-erases-usage](wall-clock-erases-usage.md). **Marked as a gap.**

**How it showed.** All nodes stopped, and most started with their wall clocks far ahead. Usage went to intervals that far in the future, also after the wall clocks were set right. No byte was lost or counted twice.
Its twin: wall clocks that started behind the records left the region's clock behind by the length of the stop.

**Cause.** At the start, nothing on any disk tells this from a stop of that length. Afterwards the clock may not go back, since a book takes each second of a server only once.

**Fix.** No second ever gets another date, and a doubtful date is a gap (`telemetry/clock/stop_log`). A cold start notes its stop. If within two days most allocators' wall clocks differ from the region's clock by five minutes or more, and the stop can account for that, all time from the stop on is a gap.
The gap is withdrawn if the wall clocks come back. It ends, and stays, when the region's clock reaches them, by its creep or by a further stop.
Wall clocks that start behind the records are known to be wrong, so the region's clock leaps to them once they are set right. That touches no closed interval.
Nodes exchange their stops with the time, and servers store them too, so a region that is created anew gets them with its records.

**Tests.** `WrongStartTest.*`, `ColdStartTest.*`, `StartBehindTheRecordsTest.*`, `ClosedBillsTest.*` and `UnheardServersTest.*`.

**Cost.** About 15 bytes in each answer about the time, for each such stop. A clock that started ahead stays so, with gaps, for 500 times its error, unless the region is stopped for as long as the error. For two days after a cold start, a wrong step of most allocators' clocks marks sound bills while it lasts.

**What failed.** The first fix (4660797c) gave the seconds their dates from a calendar, and took the error out of the stop when the wall clocks were set right. That brought the true dates back at once. But its tester (a model) showed that it moved closed bills, and added bytes to an interval that had ended.
No rule that moves dates can avoid that. Take a stop of an hour with the wall clocks an hour ahead, which are then set right. And take a stop of two hours with right wall clocks, which are then stepped an hour back. Every node sees the same in both.
Moving only the dates to come fails too: they fall on intervals that have been answered as whole.

**A restart on right clocks kept a false gap,** as the tester of these fixes (a model) found. Wall clocks stepped ahead after a brief stop, and were set right during a second one. Every cold start made the mark last, as it might hide the error.
But a brief stop can only be contradicted by wall clocks that are ahead, and a second brief stop shows that they no longer are. The mark now goes then (`ColdStartTest.AStepAheadLeavesNoGap*`).
That left it if either stop took five minutes. From level 3 the record has the size and direction of the step, and the mark goes if the second stop is shorter than the step (`ColdStartTest.AStepAheadLeavesNoGapBetween*`). A longer one looks just like that of a region whose first start was behind, so there it must stay.

**Time daemons.** Allocators read `STA_UNSYNC` by `adjtimex`, and store whether it was ever clear. A cold start at which most have lost their daemon is in doubt at once, and the clock does not creep. The daemons' first word decides, however late, and a further stop makes the doubt final (`TimeDaemonTest.*`).
Marking every unsynchronised time was ruled out: a machine without a daemon always says so, and all its bills would have gaps. systemd's `@system-service` kills a process that makes this call, so under a filter it is made only if the unit says that it may. Otherwise an old unit would stop a new allocator.

**Ruled out.** The machine's boot id and monotonic clock measure a stop only if the machine was not rebooted, and wrong clocks mostly come with a reboot.

**What stays open.** On machines that have never had a time daemon, or whose daemon is wrong, wrong dates have no gap if the error is under five minutes, or if the wall clocks are set right after two days: otherwise any later step would mark months of bills. Nor have they if the wall clocks are set right during a further stop, which then only seems to have another length (`ColdStartTest.KnownIssue*`). Dates that are marked stay wrong (`WrongStartTest.KnownIssue*`).
