# A server that started on a slow or stuck disk was billed as idle

**How it showed.** Two independent testers found it. The server won a lease and forwarded while its monitor still waited to open the telemetry file. Syncs of a second were enough.
If the file opened after an interval's end, the later interval was billed all the bytes. If the server was killed first, they were lost. Neither left a gap.

**Cause.** Until the file was open, nothing took samples or told anybody of the run. The recorder took its own first tick for the start of the process, and stated the time before as idle. After a kill, the file still ended with the planned stop.

**Fix.** The file opens on the alarm's thread, which is idle then. Meanwhile the monitor holds a sample for each second, as it does while it lacks the region's time (`telemetry/pending_samples`), and the recorder takes those over.
From just before it can have a lease, it also tells peers and replicas that it runs (`telemetry/billing/recovery/run_announcer`). They note that by their own clocks, as a [sighting](old-disk-hides-unheard-run.md), which makes a gap of a run that is lost.
A planned stop waits for the file.

Held samples end with the wall clock's seconds. One that ended just before a second of the region's was filed a second early, and now goes to the nearest.

**Tests.** `BadDisk.*FileOpens*` in `monitor_test`. They block the opening with a lease on the file, and all three fail without the fix.

**Cost.** While the file does not open: up to 200,000 counts in memory, beyond which the oldest are a gap, and a message to 16 peers and each replica, at gaps that grow to 30 s.

**Review.** Reruns of the first reproductions showed two false gaps of 2 to 4 s. The server told of its run in a second that its last process had stated as idle, and it went on telling after its own stop. It now does neither.
An independent tester then found three more faults:

| what happened | cause | now |
| --- | --- | --- |
| A start 0.9 s before an interval's end billed 0.8 s of traffic to that interval | The first sample spanned two seconds | It ends with the first. One whose second is taken already goes with the next (`HeldSamplesTest.*`) |
| A wall clock 0.45 s off moved that much traffic across an interval's end, with no gap | Held samples followed the wall clock | It asks for the region's time meanwhile (`telemetry/startup_recorder`, `StartupRecorderTest.*`). If no node has that, the bytes still move, and both seconds are a gap |
| A drain left a false gap of 2 s | It told of its run in seconds that it later stated as idle | It is silent while it is drained |

`RunAnnouncerTest.*` and `StartupRecorderTest.*` each fail with their fix taken out: the silent start, the short gap while there is no roster, the region's seconds and the silence after a stop. Each is a safety rule.

**Ruled out.** Running the recorder in memory meanwhile, as for a file that fails to open, would lose its unbooked seconds and the stated downtime at every start on a slow disk.
