# A second upgrade redid changes that had been abandoned

**Found by** the tester of upgrades (a model). It came with [the redoing of recorded changes](power-cut-under-writes-ends-the-policy.md), so no release has it.

**How it showed.** A region was upgraded, took six changes, and went back to copies of all its data directories. The earlier release took a cut. At the next upgrade, with no reboot between, two allocators started late.
Every server applied the abandoned changes on top of the cut. A member left its group and passed 45 Mbps under a cap of 10, and the allocators took their own disks for old ones.

**Cause.** The record's copy in `/dev/shm` outlived the way back. Only version numbers tied its changes to a table, and the earlier release had given those numbers to other changes.

**Fix.** Each process puts a mark of its own in both the record and the copy. The copy's changes are redone only if the disk has the same mark. If it has not, the record is written with none until it has new changes, so a later process does not take them either.
The mark follows the version, where 0.4.0 stops reading.

**Tests.** `StandingPolicy.RedoesNoChangeThat*`, and `StandingPolicy.RedoesAChangeThatOnlyTheMemory*` for a disk that merely lags.

**Cost.** A server that crashes with its zone just after a change, and whose disk is then empty or was never writable, waits for a table that has the change: `StandingPolicy.KnownIssueIsFollowedAfterACrash*`.
The copy's version still counts. So after such a second upgrade, servers forward nothing until the allocators say that their table is current.

| weighed, and not built | why not |
| --- | --- |
| Redo only what the disk has | It lags by up to a heartbeat, so a crash under steady writes would again stop a zone |
| Tie each change to a digest of the table before it | A server has no digest, and the feed carries none |
| Drop the whole copy if the marks differ | An old disk would again bring back a withdrawn policy |

## Snapshots of running nodes

The tester of tools and upgrades (a model) then went back to snapshots that were taken while the new release ran, and left out `--trust-disk`. Those disks had that process's mark. A server that was cut off at the second upgrade redid the abandoned changes, and passed 18.7 Mbps under a cap of 10 for good, while `status` was healthy.

The mark now rises with each write to the disk. The copy holds that of the last write that has ended, and counts if the disk has that or the next. The test is `StandingPolicy.NorOneThatAReturnToSnapshots*`. It costs one more write of the copy for each write to the disk. A disk whose writes failed from the snapshot on still bears out the copy.

## Copies that leave the record in place

The same tester went back to 0.3.0 by copying the saved files over the upgraded ones. That release has no `policy.record`, so the abandoned one stayed, with its own mark, and a cut-off server again passed 18.7 Mbps under a cap of 10.

Every release rewrites `witness.record`. This one sets a field there that the earlier ones drop, and redoes nothing if it starts on a record without it: `CopiesOfAnEarlierRelease.HaveNoAbandoned*`. I first thought of loading a new table after every redo, which would have mended the server only once it reached an allocator.

The tester of the latest fixes (a model) then restarted a server that had heard the leader, but had got no table. It had set the field before it had taken the mark off `policy.record`. The field is now set only after that write: `CopiesOfAnEarlierRelease.NorAfterARunWithoutATable`.

## A way back to 0.1.0

That tester also showed that 0.1.0 does not rewrite `witness.record`, so after a return to it the bug showed as before. A missing record cannot count as the sign, as of over 128 servers some are never witnesses.

**Fix.** No sign is needed. Every table that 0.1.0 leaves is of level 1, and a server now redoes nothing on such a table. `upgrade finish` waits until it is heard, unless given `--skip-silent`, and a lease renews its record. After that option the old files must still be deleted, as the manual says.

**Test.** `CopiesOfTheFirstRelease.*`. Of the seeds that run at level 1, 288 of `storms` and 74 of `zones` failed nothing but the floor under huge trains, in two.

**Cost.** Until its upgrade from level 1 is finished, a zone that loses power under writes waits for a table that has them.

| weighed, and not built | why not |
| --- | --- |
| A row in `telemetry.db`, the only file that a server of 0.1.0 writes | The record is read before that file is opened, and a server must forward though its disk hangs |
| The first upgrade forks the history, so that no version is given twice | That does nothing for records that 0.5.0 has written |
