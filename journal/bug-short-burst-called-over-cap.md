# `explain` calls a short burst under the cap `over_cap` (open)

**How it showed.** The project's own test `Explain.ABurstUnderTheCap` in `monitor_test` failed once on a loaded machine: of a burst of 750 kB under a cap of 10 Mbps, 576 kB were blamed on the customer. No second was offered over 60% of the cap.
Pacing that burst, as 30 lots of 20 packets, reproduces it. One run each:

| pause between lots | dropped | of that, below the cap | cause |
| --- | --- | --- | --- |
| 1 ms | 409 kB | 409 kB | `burst` |
| 3 ms | 380 kB | 30 kB | `over_cap` |
| 6 ms | 248 kB | 0 | `over_cap` |
| 10 ms | 64 kB | 0 | `over_cap` |

**Cause.** A server labels every drop `over_cap` while it is told that the cap is full (`GateTable::drop_cause`), which a burst of a tenth of a second brings about. `attribute` moves drops to `over_cap` when the second had no room, but never away from it when it had.

**Ruled out.** Relabelling each second that was offered less than the cap would blame the provider for the first and last second of a real flood. Only the seconds on either side tell the two apart. The window's first and last second lack one of those, and the status page judges one second alone.
A fix must bring them to both, and to ceilings. That was not attempted.

**Test.** `ExplainTest.KnownIssueALoneBurst*` in `telemetry_test` is the expected failure. `Explain.ABurstUnderTheCap` is unchanged, and can still fail when its sender is held up.
