# past-shown-wrongly

| how it showed | cause | fix |
| --- | --- | --- |
| An address that was overloaded, and then moved or lost its group: "Nothing was dropped", or "in no group" | The log of membership was asked only with `--at`, and only about that moment | It is always asked, about the whole period. The answer names the other groups, and a subject with no group stands for its last |
| A look back showed today's cap, mode and shadow setting, or "cap 0 bps" | Settings were recorded only in seconds with traffic, and the mode never | The log keeps a group's former settings with each change |
| One shadow second labelled real drops "would drop" | Any shadow second set the flag | It is set only if no drop was real |
| A link to 15 minutes round `5m` later showed another period | A period that reached into the future was shifted, and `at` was not | `at` in the answer is the middle of the period shown |
| `usage --from 20270101` began in 1970 | It was read as Unix seconds | A number under a billion is refused, but for 0 |
| After every replica was replaced, `--at` gave the present group as complete | Nothing looked at whether any replica had watched since then | Such an answer is incomplete, with the reason `changes_unknown` |

**Tests.** `Past.*` and `WordsTest.RefusesWhatIsNoTime` in `monitor_test`.

**Cost.** Every `explain` call asks the other replicas once more. `telemetry.db` gains a column at its first opening. Changes from before that have no former settings.

**Review.** Each of the five `Past.*` tests fails with its part of the fix taken out. A group that an earlier release had deleted showed "cap 0" where that release showed its cap. It now has the cap of its traffic (`AnswersTest.*`).
It also still showed today's cap for up to 100 ms after a change, until the monitor next looked. `explain` now looks first (`Past.ShowsThemRightAfterAChangeToo`).
