# `init` took `lost+found` for an earlier run

**Found by** a second tester of the operator's tools (a model).

**How it showed.** On a data directory that was a new file system, it said "this allocator has run before".

**Cause.** It asked for an empty directory.

**Fix.** That one name does not count. Any other still does, as founding a second region beside unknown files is the worse mistake.

**Tests.** `ByHand.ARegionIsCreatedOnceAndOnlyOnRequest`.

**Cost.** None.
