# One replica's wall clock ended another's import

## How it showed

A write through a replica whose clock was over 120 s ahead ended a staged import with 409. It also dropped the saved parts of a large `PUT`.

## Cause

Stages and uploads expired by the times in later commands, which come from other clocks. All steps of an import also carry the time of its start, so with right clocks any write ended an import that had run for two minutes.

## Fix

No wall clock ends a stage or an upload that asks for the present rules. The leader aborts a stage that has taken no step for 120 s of its own monotonic clock (`config/import/stage_watch`). An upload is kept until its replica sends
another or leaves the region. Commands in older logs expire as they did.

## Tests

`PresentRules.AnImportOutlastsWritesFromAClockThatIsAhead`, `AnUpload*` and `AStageIsAbortedOnlyOnceItHasBeenIdle`.

## Cost

A replica that dies during a large `PUT` leaves up to 8 MiB in the state for longer.

## Review

The tests of stages and uploads fail when those are timed by commands again. Nothing new was found.
