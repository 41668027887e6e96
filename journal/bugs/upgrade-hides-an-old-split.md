# An upgrade hid a split that 0.4.0 had made

**Found by** the tester of upgrades (a model).

**How it showed.** Under 0.4.0, [one allocator committed an import that the others refused](import-splits-allocators.md), and those then took a write that clashes with it. After the upgrade all three had the import, the write was gone, and `status` was healthy. Servers that kept their table let an imported cap carry 202%.

**Cause.** Every allocator that restarts replays that commit as made, at the same version. 0.4.0 does so too. Digests begin only at level 2, and servers give none.

**Fix.** The log shows which commits could split: those that follow a full step at the end of a page, with no further step. `config/import/import_doubts` finds them.
An allocator that has one forks the history at its start, and whenever the list of allocators changes, until level 2. 0.4.0 knows that command, and every server then loads a snapshot. The fork after the last old allocator has gone leaves all with one table.
`status` names each group that has a refused write between the commit and a fork.

**Tests.** `OldSplit.*`. In the tester's steps, from the real 0.4.0, the two caps carried 107 and 212% before the fix and 100% after it, and `status` named the write. That is one run each.

**Cost.** Only in a region with such a commit since its last snapshot: versions leap, servers load their table at each start of an allocator, and events say `region_recovered`. `status` may also name writes that really were refused.

| weighed, and not built | why not |
| --- | --- |
| Servers load their table anew at `finish` | Every region would pay, and the caps would stay wrong until then |
| Servers report a digest | It needs level 2, and a server's table has no names |

## The allocator stops and asks

Naming the group in `status` came too late: the region had gone on, the message went at the next restart, and it did not say what the write was.
Now an allocator exits when it first becomes current, if its log of level 1 has a refused write after such an import and no fork after that. It spells each write out. `--accept-lost-writes` lets it go on, and its fork tells later starts so.
The tests are `OldSplit.AReplicaThatWouldLose*` and `OldSplit.NoReplicaServes*`. It also stops for writes that every allocator really refused, since the log looks the same.
The reverse is not found: a write that an old allocator refused, and that the replay makes. Nothing is lost by it, and every write after the import would have to be listed.

## Why the write cannot simply be kept

Take two histories. In one, a0 had restarted before the import, so it committed that, and refused the write. In the other it had not, and acknowledged the write. That difference lay in the memory of a0's process, and the commands in both logs are the same.
To make the write in both would move an address to a customer who was told no. To refuse the commit in both would lose an acknowledged import. So the operator decides.

**No release can keep it.** Another model tried again, and found three things:

- The loss needs no new code. In the tester's steps with 0.4.0 restarted in place of the upgrade, the write was gone from all three allocators too, and nothing named it. So any crash before an allocator's turn in the upgrade loses it there.
- No state holds both changes. The import gave an address to one group, the write gave it to another, both were acknowledged, and an address has one group. To keep the write is to roll back a part of the import.
- The log does not say what the caller was told. An entry names the process that waited for it, but only by a random number. The allocators that still run could say whether they refused the import, yet the first to be upgraded may be the one that answered.

**A third model checked that** against `Customers::step()`, by reading. The conclusion holds, and rests on the two histories alone:

- "No state holds both" is true only of a clash over an address. A write that named the group's version from before the import is refused too, and some state would hold both. But in the other history its caller was told that the condition failed, so to make it would be as wrong.
- The log sometimes does tell. If the process that waited for the write also waited for an entry from before the highest slot was freed, it had not restarted since. But it may have been sent a snapshot, and replicas keep logs of different lengths, so they would decide differently and split anew.
- To ask the old allocators before replaying helps only while one that refused still runs, and makes a command's outcome depend on something outside the log. Step 1 of [the manual](../../docs/recovery.md#allocators-that-differ) has the operator ask instead.
