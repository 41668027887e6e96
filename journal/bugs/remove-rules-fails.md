# remove-rules-fails

**How it showed.** `scripts/remove-rules` failed, and CI could not tell, as it only checks that each edit's text still fits.

| rule | cause | fix |
| --- | --- | --- |
| `frames-apply-in-order` | Its edit no longer compiled | The edit is mended |
| `reminders-come-before-a-short-lease-ends`, `raise-that-may-be-lost-pays-no-debt` | `caught_by` was stale, and the search skipped the stories of short stops | Both are renewed, and the search plays those stories |
| `frames-of-another-session-are-ignored` | Its test replayed old frames, whose numbers the new session had already passed | `SessionStory.AGrantOfAnEarlierSessionIsIgnoredWhateverItsNumber` fails without the rule |

**Cost.** None.

A later full run, of 198 rules, showed three more faults. `outage-record-needs-a-peers-word` was hidden by [the copy in memory](cut-undone-by-outage-record.md), and `clocks-may-drift` named a seed that
had taken another course. Each now has a unit test. The search also broke off at expected failures, which it now leaves out.

**Again, at `c30c937`.** Of 289 removals, 281 failed the test that their rule names. A search caught five more, whose rules now name those tests.
Three failed nothing, and their search was stopped after about 1,000 storms: later fixes had given their stories a second way to pass. Each has a new test, which fails without it:
`StoppedClockWithLostAnswers.TheNextAnswerShowsItWithNoReminder`, `StoppedClock.SuchReplicasTellIt*` and `ReplicaChanges.TheNextWaits*`.
