# `explain` called a short burst under the cap `over_cap`

**How it showed.** The project's own test `Explain.ABurstUnderTheCap` in `monitor_test` failed once on a loaded machine: of a burst of 750 kB under a cap of 10 Mbps, 576 kB were blamed on the customer. No second was offered over 60% of the cap.
Sending that burst as 30 lots of 20 packets, 3 to 10 ms apart, reproduced it.

**Cause.** A server labels every drop `over_cap` while it is told that the cap is full (`GateTable::drop_cause`), which a burst of a tenth of a second brings about. `attribute` moved drops to `over_cap` when the second had no room, but never away from it when it had.

**Fix.** Servers answer with two more seconds on either side of the window. `explain` relabels a second's `over_cap` and `over_ceiling` as `burst`, unless one of these holds (`telemetry/explain/bursts`):

| the label stands if | as that may be |
| --- | --- |
| this second and a neighbour, less a load without drops on both sides of them, add up to more than the cap | a flood, or a sender that keeps the cap full and backs off |
| a server's seconds are missing, or it may have left that ceiling out | a flood of which only a part is seen |

**Review.** The first fix took any load on either side for steady. An independent tester sent 1.6 caps within 0.8 s, every 2 s and across the start of a second, and the provider was blamed for all drops. Only seconds without such drops count now.

**Bursts in every second.** Those of over half the cap still kept the label, as their sums are the same as that tester's floods'. So a gate now counts its demand in sixteenths of a second (`packet/profile.h`).
A second in which the cap was full or dropped something is stored with that profile, in 64 bits; others count as even. The first row above no longer holds if no 15 sixteenths of the two seconds fill the cap, and some sixteenth has over 1.5 times its rate.
A whole second would hold two bursts that are a second apart at the least jitter. The second condition leaves the label on a sender that backs off.

A review sent eight bursts of 0.8 or 0.9 caps, a second apart, to real servers: through one, through three, and across the start of a second. Before, 84 to 100% of the drops were `over_cap`; now no byte was, in 18 cases of 18.
Where the sender ran 43 ms late, which can put more than the cap in a second, three cases of six had up to 36%. Floods of 1.15 and 1.6 caps, and TCP at the cap, kept the label.
At first the last burst of a series across the start of a second kept it too: held packets count in the second of their fate, and now move to its profile (`PolicerStory.APacketThatIsHeld*`).

**Ruled out.** Relabelling each second that was offered less than the cap would blame the provider for the first and last second of every flood.

**Tests.** `BurstTest.*` in `telemetry_test`; four of them fail without the first fix, and two without the second, as do `PolicerStory.TellsWhen*` and `CollectedTrafficTest.AGroupAndItsCeilingKeep*`. `Explain.ABurstUnderTheCap` is unchanged. With its lots 0, 1, 2, 3, 6 and 10 ms apart it passed twice each, with no byte under `over_cap`; at 6 ms it failed without the fix.

**Changed test.** `BurstTest.KnownIssue*` had the same input as the floods' test, so both could not pass. It became `BurstTest.BurstsOfOverHalf*`, with profiles.

**Cost.** A gate has 64 more bytes and one more addition for each packet, which was not timed. A full cap's line has up to 10 more bytes unless its traffic is even. Four more seconds in each server's answer, and the replica sums the lines twice. The first second of a flood can read `burst` until the next has been recorded.
Metrics and the status page's totals are of one server or one second, and keep the servers' labels.
