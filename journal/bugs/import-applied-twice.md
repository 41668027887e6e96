# One import was applied twice

## How it showed

A stall of 3 s in saving made one `POST /v1/import` without a key apply twice, and undo a `PATCH` that had been acknowledged in between. A staged import
got 409, or "was not made", and was made.

## Cause

The importer submitted each step up to three times, also after a try that ended undecided, and reported only the last try's error.

## Fix

An import without a key gets a random one, so the log applies it once. `admin/step_submitter` remembers an undecided batch or commit for the rest of the import, and reports it in place of any
later failure. A replica that stops during a step reports that as undecided too. A refusal is [saved under the key](repeated-key-undoes-changes.md) before it is given, so no late copy can follow it.

## Tests

`Repeats.AnImportWithoutAKeyIsAppliedOnceThroughAStall` on real processes, and `StepSubmitterTest.*`.

## Cost

Every import takes a place among the 200,000 keys.

## Review

Four clients made 2,423 writes and imports on real processes, with and without keys, to up to three replicas at once and again later, while replicas were killed, paused and stalled.
None was made twice, made though refused, or answered in two ways. The tests fail without the fix.
