# A repeat under one key undid later changes

## How it showed

The repeat of an import or restore that had changed nothing, or of the `group set` that had created a group, undid later changes. Other repeated imports got new counts or 400, and repeated
changes of allocators got 400 or 404.

## Cause

These calls read the state first, and only some outcomes reached the log, where keys are kept. The log also compared the planned commands, which differ once the state has moved on.
`group set` chose its precondition from a read, so its repeat was another call.

## Fix

- A call with a key that finds nothing to do, or is refused on what it read, saves a `verdict`: a command that only spends the key. If the key is spent, that gets the first result.
- The API's keys are digests of the whole call, so its commands are no longer compared (`key_names_call`).
- An import looks its key up before the preview, and its counts are kept with the result. A batch that turns out to need staging leaves the key unspent, where it used to go on under another.
- `group set` edits, and else creates with `If-None-Match`. No call depends on a read.

Looking the key up first was not enough by itself: two copies can both find it unspent, and one can be refused while the other is made.

## Tests

`Repeats.Of*` on real processes; `PresentRules.AVerdictSpendsTheKeyWhateverALateCopyPlanned` and `AnImportThatHadToBeStagedKeepsItsResultUnderItsOwnKey`.

## Cost

Such calls now raise the version by one, and get 503 while nothing can be saved. Commands have new fields, and old ones replay as before. A key that 0.2.0 spent on an import replays with counts of zero.

## Review

The [same runs](import-applied-twice.md#review) repeated keyed calls, and found nothing. `Repeats.Of*` fail without the verdicts. Two copies of one staged import that run at once on two replicas can end each other, and then both get 409.
