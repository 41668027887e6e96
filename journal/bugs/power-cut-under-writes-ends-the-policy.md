# power-cut-under-writes-ends-the-policy: a zone that lost power just after a change forwarded nothing

**Found by** the tester of the fixes to leases (a model). It came with [the record of versions](restart-under-policy-undoes-block.md), so no release has it.

**How it showed.** Under `even-shares` and ten writes a second, a zone was killed, and came back cut off. Its servers forwarded nothing, in 6 rounds of 6.

**Cause.** A server syncs its version at once. Allocators and witnesses sync only later that the change is stable. So the zone's allocator served an older table, by which its servers must not go.

**Fix.** The record also holds the last deltas, as many as fit in 3,800 bytes, and the region's id. A server whose table is still too old when it begins to seek pledges applies them, as it would a peer's.
They follow the version on a line of their own. 0.4.0 reads no further than the version, so they need no new level.

**Tests.** `StandingPolicy.IsFollowedAfterALossOfPowerJustAfterAChange`, `StandingPolicy.TakesNoChangeFromTheRecordOfAnotherRegion`.

**Cost.** The record grows, within its one block. No write or message is added.

**Larger changes.** The deltas that a server applied last, together, are now kept up to 1 MiB. If the disk has no room for that, it gets the version alone. The test is `PowerCutAfterALargeChange.EndsNoPolicy`.
A server thus writes up to each byte of an import once more, to its disk and to `/dev/shm`.

**One allocator after such a crash.** It gave no word that [frees pledges](one-started-allocator-frees-no-pledge.md), as its log had entries that it could not apply. It now counts the most versions that they can take, and its word holds for a server that has that version.
The tests are `OutageRestarts.AlsoIfAllCrashedJustAfterAWrite` and `OutageRestarts.ButNotIfTheServersHaveLostThatWrite`.

**What is left.** A server stays stopped until it reaches a newer table, or is overridden, if the last change was over 1 MiB, or over 3,800 bytes on a full disk: `PowerCutAfterALargeChange.KnownIssue*`.
So it does if [its last process wrote nothing to the disk that it now has](second-upgrade-redoes-abandoned-changes.md).
A second allocator is needed if no server has the last write, which may have been acknowledged.

| weighed, and not built | why not |
| --- | --- |
| Note a version only once a witness has it as stable | A crash would undo a block that had been in force for 200 ms |
| Have the allocator apply its entry on a server's word | A server does not know the entry's term, and a later leader may have replaced it |
| Sync the allocator's stable index at once | A second sync for each change, which only narrows the race |

**Later.** A server that has rebooted now [follows no policy without a proof](withdrawn-policy-comes-back.md). So the policy's part of this page holds only for crashes of processes, and its tests are `CrashAfterALargeChange.*` and `*IsFollowedAfterACrashOfAllNodes*`.
