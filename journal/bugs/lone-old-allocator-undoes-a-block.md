# lone-old-allocator-undoes-a-block: a lone allocator on an old disk freed pledges

**Found by** the tester of the fixes to leases (a model). It came with [the lone allocator's word](one-started-allocator-frees-no-pledge.md), so no release has it.

**How it showed.** Five servers of six were off while a block was saved on all three allocators. Everything stopped. One allocator went back to an image, and started with those five. All the blocked traffic passed.

**Cause.** The allocator spoke once most witnesses had answered. But a change that is on every allocator needs no witnesses, so the silent one was all that knew of it.

**Fix.** It speaks only once every witness has answered, from its own disk.

**Test.** `LoneOldReplica.GivesNoWordWhileAWitnessIsSilent`.

**Cost.** If a witness is dead or has lost its disk, it takes a second allocator to free the pledges, as in 0.4.0.

**If no server has heard of the change.** An allocator now notes in the machine's memory how far it has applied, ten times a second at most. A process whose log is shorter gives no word: `LoneOldReplica.NorIfItsMachineRemembersMore`.

**What is left.** The machine may have rebooted. No witness's disk may have the change: all servers were off or cut off, or those that had it crashed within the 200 ms between the leader's polls, or are on old disks too.
The disks in reach are then those of a region that stopped before the change, where one allocator must do. A second allocator ends it.
To close it, changes would have to wait for a witness, so that none could be made while all servers are down, or a lone allocator would have to stay silent.
Neither was built. Such a change is now [not called binding](../binding-changes.md), and one that is cannot be undone so: `SoundDisks/CutOnFailingDisks.*`.
