# A restore kept an outage policy that was set while it was staged

**Found by** the tester of clients and tools (a model).

**How it showed.** The backup and the region had `stop`. `even-shares` was set during the restore, and stayed, though such changes count as made before it.

**Cause.** The restore decided on its second step from the view that it took before staging.

**Fix.** It looks again after the switch.

**Test.** `Repeats.ARestoreUndoesAPolicy*`.

**Cost.** One more read. If the allocator dies between the switch and that look, a repeat does not make up for it.
