# even-share-stays-small-after-drains: the even share of a grace did not grow as the roster shrank

**Found by** the tester of zones and outages (a model).

**How it showed.** Six servers of nine were drained. When two of the rest died, the last forwarded a ninth of the cap, and not a third.

**Cause.** A server raised its share only when it met an owner, and an owner follows a removal within its sessions.

**Fix.** From level 2 the owner names each roster that it has followed. A server that has the same one raises its share.

**Tests.** `OutageRestarts.TheEvenShareOfAGraceGrowsAsTheRosterShrinks`.

**Cost.** One frame for each server and shard at a change of the roster. At level 1 the share stays small until the owner changes.
