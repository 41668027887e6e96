# remove-rules-fails

**How it showed.** `scripts/remove-rules` failed, and CI could not tell, as it only checks that each edit's text still fits.

| rule | cause | fix |
| --- | --- | --- |
| `frames-apply-in-order` | Its edit no longer compiled | The edit is mended |
| `reminders-come-before-a-short-lease-ends`, `raise-that-may-be-lost-pays-no-debt` | `caught_by` was stale, and the search skipped the stories of short stops | Both are renewed, and the search plays those stories |
| `frames-of-another-session-are-ignored` | Its test replayed old frames, whose numbers the new session had already passed | `SessionStory.AGrantOfAnEarlierSessionIsIgnoredWhateverItsNumber` fails without the rule |

**Cost.** None.
