# `fleet replace` stopped halfway and said that nothing had changed

## How it showed

The leader died during a replacement. The new replica was added, the removal of the old was refused, and the command exited with 1.

## Cause

A new leader counts a replica as healthy only once it has heard from it, so for a moment it refuses any removal. The command treated its second step like a first.

## Fix

The second step is tried until `--wait-timeout`: under the same key while its outcome is unknown, and under a new one after a refusal. If it still fails, or cannot succeed, the command says what was saved and
how to finish, and exits with 4. So does one whose first step is not complete in time.

## Tests

`Slips.AReplacementOutlastsAnElection`, against a scripted replica, and `AReplacementThatStopsHalfwaySaysWhatWasSaved`.

## Cost

A second step that stays refused takes `--wait-timeout` to fail.

## Review

A review found a twin: any write whose output could not be written, as on a full disk, exited with 1 although it was saved. It now says so and exits with 4, and a replacement still names its second half.
`Slips.AChangeThatIsSavedButCannotBePrinted*` failed before. `AReplacementWhoseFirstStepIsNotCompleteSaysHowToFinish` covers a message that had no test.

The leader was killed at chosen moments of 24 replacements on real processes. 23 finished. One was refused its first step just after the election, exited with 1, and had changed nothing.

A later review traced that refusal, and found three faults:

- A replica refused a safe change of replicas during an election and just after it. It now answers 503, which clients repeat, if the verdict hangs on a replica that a leader of under 2 s has not yet seen healthy (`MembershipTest.ASafeStepIsNotRefusedForAnElection`).
- The command chose its order from one look at `status`. An allocator that had just died still looked healthy, so the addition came first and was refused. It now looks again after a refusal (`Slips.AnAllocatorThatHasJustDiedGoesFirst`).
- During an election a live allocator looked dead, and was removed before its successor voted. It now counts as dead only 1 s after a leader has first missed it (`Slips.ALiveAllocatorDoesNotGoFirst*`). Replacing a dead one takes that second longer.
