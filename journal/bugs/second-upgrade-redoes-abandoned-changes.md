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

**Open.** That tester also showed that 0.1.0 does not rewrite `witness.record`. After a return to it that leaves `policy.record` in place, the bug shows as before: `CopiesOfAnEarlierRelease.KnownIssue*`. A missing record cannot count as the sign, as of over 128 servers some are never witnesses, and would never redo a change. By reading, that is already so for one that was last a witness under 0.4.0.

Two more signs were weighed, by reading, and neither was built:

- The only file that a server of 0.1.0 writes is `telemetry.db`. A row there could name the last run of a later release, so that a newer run shows the way back. But the record is read before that file is opened, and a server must forward though its disk hangs.
- The first upgrade from a release without levels could fork the history, so that no version is given twice. That does nothing for records that 0.5.0 has written.
