# A cold start with most wall clocks ahead moved the region's clock for good

**Found by** a review (a model), with [wall-clock-erases-usage](wall-clock-erases-usage.md). **Fixed from level 2.**

**How it showed.** All nodes stopped, and most started with their wall clocks far ahead. Usage went to intervals that far in the future, also after the wall clocks were set right. No byte was lost or counted twice.
Its twin: wall clocks that started behind the records left the region's clock behind by the length of the stop.

**Cause.** At the start, nothing on any disk tells this from a stop of that length. Afterwards the clock may not go back, since a book takes each second of a server only once.

**Fix.** The clock still never goes back, but its seconds now get their dates from a calendar (`telemetry/clock/calendar`). A cold start notes its stop. If within two days most allocators' wall clocks differ from the date by five minutes or more, and the stop can account for that, the excess is taken out of the stop.
The excess is whole intervals, so no stored sum is split, and the clock leaps ahead by the remainder, as after a pause. A report adds up the intervals that share a date. The time from the stop to the revision is a gap.
Nodes exchange their stops with the time, and servers store them too, so a region that is created anew gets them with its records.

**Tests.** `WrongStartTest.*` and `CalendarTest.*`.

**Cost.** About 20 bytes in each answer about the time, for each such stop. A leap is a stall of up to five minutes in `explain`.

**Ruled out.** Rewriting every record on every node cannot be one step while some nodes are away. The machine's boot id and monotonic clock measure a stop only if the machine was not rebooted, and wrong clocks mostly come with a reboot.

**What failed.** The tester of this fix (a model) showed that closed bills did not come back with the wall clocks. The leaps of a revision and its undoing stayed in the stop's excess; they are now a stop of their own.
And a later start with wall clocks behind the records was put down to the earlier, true stop, for good; the excess now goes to the later one when the wall clocks come forward (`ClosedBillsTest.*`).
Servers that had run on unheard during the stop put bytes into an earlier interval with no gap; any recorded second that the calendar takes out is now a gap (`UnheardServersTest.*`). The bytes can still land in that earlier interval, as an interval's sums do not say by which clock each was filed.
If they were behind the records, and are set right during a further stop, nothing tells how the time divides between the two stops, so all of it is a gap.
If they were ahead, and that further stop is longer than their error less five minutes, nothing shows the error at all.

**What stays open, and why.** Take a stop of an hour with the wall clocks an hour ahead, which are then set right. And take a stop of two hours with right wall clocks, which are then stepped an hour back. Every node sees the same in both, so one must get wrong dates.
It is now the second, which is the less likely. Its dates come back with the wall clocks, and the time before the step is marked meanwhile (`CalendarTest.KnownIssue*`).
For the same reason a stop is final after two days, and wall clocks that start behind the truth but ahead of the records are believed: otherwise any later step could move bills. Those errors, and ones under five minutes, fade by three minutes a day.
