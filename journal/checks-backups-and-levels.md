# An independent check of usage in backups, quotas and the oldest level

The checker was a tester (a model) that wrote none of this code. It took one hour, on four cores of a machine with a load of about 50 to 80.
So it judged bills, quotas, answers and exits, and no floors. It began a little before `8f8c436b` and ended at `881d9a9c`, partly on the authors' own builds.

Every node was a real process. The tester counted the bytes that left the servers, by address and interval. A bill failed if it was above
that count, or below it with no gap. Days passed by a stop of all nodes and a start under libfaketime.

## What broke

| what broke | now |
| --- | --- |
| The `backup` command of 0.5.0 saved nothing from a region at level 3. The API could not restore without usage | Mended. The command was checked again |
| A spare region that was made in advance billed the lost region's time as zero, with no gap: 100 kB of 600 | That time is a gap. Checked again |
| After a restore of the wrong region's backup, the right one's bytes were missing, with no gap | The same. They fit only into a region that is created anew |
| The only allocator that a restore had reached could be removed, with 179 of 200 intervals | Mended, and checked again |
| Meanwhile, a backup from another allocator had 15 of the 200 | Four tries of five are refused. The rest is a known issue |
| [A backup that met a damaged row](bugs/retried-backup-doubles-sums.md) had that interval twice, in three runs of three | Mended, and checked again |
| A restore skipped 9 of 200 intervals while a disk was full for a second, and exited with 0 | The same |
| [A newer backup after an older one](bugs/newer-backup-lacks-its-top-ups.md) brought no top-ups, and left a customer blocked | The same |
| The manual gave `fleet keys --all` without `--keys-to`, and quoted a message that was deleted with level 1 | Mended |

The random runs below found none of these. Each came of an operator's slip, an older program or a bad disk, which they lack.

## What stays

- A pool forgets its deleted groups' bytes in another region: one that was blocked at 155 kB of 150 came back at 35. The manual now says so.
- A group that one import deletes, and a file without quota columns brings back, has no quota. Its bytes leave its pool. Likewise.
- After eight backups in one interval, the next lacks that interval's later seconds, which are a gap. Likewise.
- If `telemetry.db` is deleted on every node and the log is kept, bills begin at the next start and show no gap. That is so in 0.5.0 too. A restore
  brings the bytes and the gaps.
- The command cannot restore usage alone, so mending a region's own book also undoes its later changes to groups. `POST /v1/restore/usage` can.
- The command of 0.5.0 saves only the newest 256 MiB of usage, and does not say so. A restore of that file does.

## What held

| what held | how it was tried |
| --- | --- |
| No byte counted twice in a bill or a quota, none was missing without a gap, and no restore lowered a bill | 29 random runs of four to eight minutes, with 563 backups, 619 restores, 294 losses of every allocator, 35 returns to images and 198 faults of one node. Some had steady traffic, groups that were made again, or servers that left and joined |
| The same under faults of the network and slow disks | 55 backups and 60 restores into their own region, whose bills stayed exact. Then all of them into a new one, shuffled |
| The same on an attached router | Backups during takeovers, hangs and reloads. Restore and adoption gave the exact bytes |
| A restore that is cut off leaves gaps, and a repeat completes it | 20,000 groups and 200 intervals, with Ctrl-C, one or all allocators killed, one paused, and two restores at once |
| Parts add up | 1,400 intervals from a pipe, then through `GET /v1/backup` and five more parts, given back in reverse |
| A damaged file changes nothing | About 200 cuts and 200 flipped bits in each of two formats, by file, pipe and API |
| A damaged book gives a right backup or a gap | Sums, names and intervals that were changed or deleted, on one allocator or on all |
| Tokens | A customer's gets 403 on the new routes, and one that reads cannot restore. 9,000 backups in 40 s left a full cap's bill exact |
| Quotas and pools | Deletions, imports with and without their columns, restores, wiped allocators and the month's end |
| Customers' cursors | Paging across allocators, a change of tokens, restarts and restores. Another group's cursor gets 410 |
| Cut exports | Every length of one export, plain and quoted. None that lost a row's data passed, but for a quoted one that was cut in its header, which imports nothing |
| Data of every release opens whole | Regions that real builds of 0.1.0 to 0.4.0 had run, stopped or killed. Each rose to level 2 within 7 s, rolled to 0.5.0 and forwards, finished, and was lost and restored |
| A running region at level 1 is refused, and unharmed | Ten sets of nodes each, on 0.4.0 and on 0.5.0. Also a roll that ignored the exits, and crashes and imports before the rise |
| No node is refused at level 2 | 16 cold starts of mixed releases, some on empty disks; nodes that had slept through `finish`; regions that 0.5.0 created |
| 0.5.0 rolls forwards and back | With writes, backups and restores by both releases' commands at each step, and an exact bill with no gap |
| The manual works as typed | `cluster.md`; `running.md` from the package, with TLS; the changelog's steps, with servers' own keys and a rotation under traffic |

Four random runs raised alarms that were the tester's own. Three sent traffic to an address that had just left its group. One kept a cluster key
after a revocation and a disaster, against the manual.

A guess that a stranger's backup could replace a region's sums was wrong, as `UsageBook::adopt()` lowers none.

**Not tried:** systemd's units, wire servers, the library, and more than 20,000 groups.
