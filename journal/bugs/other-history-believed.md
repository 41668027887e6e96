# other-history-believed

## How it showed

Nothing tied a version or a log position to a history. In five reproductions on real processes, an old node was believed, and 400 to 1,000% of a cap passed under a healthy `status`, or writes failed:

| After | What came back | What it did |
| --- | --- | --- |
| A region was created anew | A frozen server | Lent its table, of a higher version, to the others |
| | An allocator's disk | Joined, as its terms were the same |
| | The servers' `witness.record` | Refused the new leader's positions |
| `--trust-disk` | The lost replica | Stayed with other groups, as the lost term was used again |
| Every allocator's disk was old | Servers, over 100 ms late | Ignored new changes, and counted as applied |

## The fix

- **Two regions differ by an id.** Its founder draws it into the log's second entry, and snapshots and `witness.record` carry it. Every message is stamped with it, and `node/region_filter` drops and names the rest.
  Files without an id read as id 1, so regions that exist need no write and no migration, and differ from every later one.
- **A recovery leaps.** `--trust-disk` takes terms, versions and serials to a stretch that the wall clock's second chooses, and at least a whole one ahead (`consensus/old_disks/history.h`). What it gave up is then simply older.
- **A loss that nobody ordered stops the replicas.** A witness now keeps the position and a digest of the last change that it was told is stable, until a leader has found that in its log. If it is not there, or a server has a version that the leader's
  whole log does not reach, `node/loss_guard` makes the replicas deaf, and their calls say why.

## Tests

`OtherHistory.*` (simulated, whole nodes), and `NewPlace.StatusNamesAServerOfTheLostRegionUntilItIsRestarted` (real processes).

## Cost

Each control message is 5 bytes longer, or 7 from an allocator with a leader. A witness syncs once more after the last of a run of changes. After `--trust-disk`, versions have 16 digits and terms 19.
A running server of a lost region has to be restarted. Old disks that a server exposes late now stop a region that had gone on.

## Rejected

| Option | Why not |
| --- | --- |
| A new id for `--trust-disk` too | A replica that restarts with the option still on would shut out every running server |
| A random leap | A second recovery from the same disk could land below the first, whose replicas would then win elections |
| Versions that start from the clock in a new region | It rests on the clock for the common case, and every user would see it |
| The witnesses' committed positions as proof of a loss | A committed entry that was not yet stable may rightly be lost |
| A version that the leader lacks after a read | Tried, and it stopped 2 of 600 sound regions in `storms`: a follower can apply an entry before its leader knows it to be stable |
| A mark without a digest | Replicas that start twice from the same disks lead in the same term, and write the same positions |
| One restarted server's record as proof | Early regions share an id, so a disk that was moved between two would stop the second |

## What is left

Old disks still go unnoticed if no server is heard until the replicas have numbered past it, and either a snapshot has replaced that part of their log, or only the last 200 ms of changes were lost, which no mark has yet.
Two regions that were both created by 0.2.0 or earlier cannot be told apart.

**Review.** Each of its eight rules was taken out, and a test failed. Both recoveries were followed from the manual on real processes, with a frozen server and an old allocator that returned afterwards: the allocator exited, and no server passed over 2.0 of a cap of 2 Mbps.
`RandomRecovery.*` plays both while old nodes return at random moments, and passed 5,000 seeds of each. `SharpFaults.NoAttestationLeavesAChangeOut` also fails if witnesses ever take a sound log for an old one.

The fix had caused one wedge. A founder with an empty log that heard a single message of the lost region kept that id, passed it on, and refused the new region's leader. It now follows an allocator that has a leader, as a server does
(`OtherHistory.FoundersThatHaveHeardOfTheLostRegionStillFoundTheirOwn`).
A server that starts before the new region has a leader can still borrow the table of a running server of the lost one, and [gives it up later](early-server-borrows-lost-table.md).
