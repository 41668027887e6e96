# `explain` called a short burst under the cap `over_cap`

**How it showed.** The project's own test `Explain.ABurstUnderTheCap` in `monitor_test` failed once on a loaded machine: of a burst of 750 kB under a cap of 10 Mbps, 576 kB were blamed on the customer. No second was offered over 60% of the cap.
Sending that burst as 30 lots of 20 packets, 3 to 10 ms apart, reproduced it.

**Cause.** A server labels every drop `over_cap` while it is told that the cap is full (`GateTable::drop_cause`), which a burst of a tenth of a second brings about. `attribute` moved drops to `over_cap` when the second had no room, but never away from it when it had.

**Fix.** Servers answer with two more seconds on either side of the window. `explain` relabels a second's `over_cap` and `over_ceiling` as `burst`, unless one of these holds (`telemetry/bursts`):

| the label stands if | as that may be |
| --- | --- |
| this second and a neighbour, less a load without drops on both sides of them, add up to more than the cap | a flood, or a sender that keeps the cap full and backs off |
| a server's seconds are missing, or it may have left that ceiling out | a flood of which only a part is seen |

**Review.** The first fix took any load on either side for steady. An independent tester sent 1.6 caps within 0.8 s, every 2 s and across the start of a second, and the provider was blamed for all drops. Only seconds without such drops count now.

**Open.** Bursts of over half the cap in every second keep the label `over_cap`, as their sums are the same as that tester's floods'. Telling them apart needs counts for parts of a second. `BurstTest.KnownIssue*` is the expected failure.

**Ruled out.** Relabelling each second that was offered less than the cap would blame the provider for the first and last second of every flood.

**Tests.** `BurstTest.*` in `telemetry_test`; four of them fail without the fix. `Explain.ABurstUnderTheCap` is unchanged. With its lots 0, 1, 2, 3, 6 and 10 ms apart it passed twice each, with no byte under `over_cap`; at 6 ms it failed without the fix.

**Cost.** Four more seconds in each server's answer, and the replica sums the lines twice. The first second of a flood can read `burst` until the next has been recorded.
Metrics and the status page's totals are of one server or one second, and keep the servers' labels.
