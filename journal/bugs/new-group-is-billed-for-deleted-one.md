# A new group was billed for a deleted one

**How it showed.** The tester of the packet path (a model) deleted a busy group on a relay with two threads, and at once created another that got its slot. 13 of 102 such groups were billed about 54 kB, though they never had a packet.

**Cause.** A worker counts its batch by slot, once the batch has left. The slot's books were closed when the new group's limits came, whatever was still in hand or in the kernel's queue.

**Fix.** A slot that a group has left *rests* until every batch then in hand has ended, and none of its packets or its ceilings' waits in a queue. On an attached server it rests for 20 ms at least, which covers a packet's way through the kernel. If a new group gets it sooner, the slot is blocked and its books stay the old group's until then.

| option | why not |
| --- | --- |
| The allocators keep a freed slot unused for some seconds | It needs a clock in the log and a new level, and a server that catches up applies both changes at once all the same |
| The feed waits for the workers | One stuck worker would stop every change |
| The address table's `Quiescence` | A worker passes that at each look-up, in mid-batch |

**Tests.** `ReusedSlot.*`.

**Cost.** A group that gets a slot just freed loses its first packets on that server: for one batch, or for as long as a worker is stuck in one. Each batch takes one atomic increment.
