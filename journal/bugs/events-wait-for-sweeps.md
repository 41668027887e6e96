# After a restart of all allocators, events waited for six hours of sweeps

**Found by** the tester of the latest fixes (a model). No release had it.

**How it showed.** All allocators were down for 12 s in a region whose caps had long been quiet. A cap filled meanwhile, and `cap_full` came nearly a minute after their return.

**Cause.** Since [an earlier fix](changes-of-leader-garble-episodes.md), a new process looked back to the last event of a cap, as it did not know since when nobody had watched. A condition that is under way waits for that, to get its true beginning.

**Fix.** Each replica notes in its telemetry file, once a minute, that a leader watches and can save. A new process looks back to five minutes before that note. It also skips intervals in which, by the book, no server ran: with the note alone, a region that had been off for hours still waited.

**Tests.** `Observers.*`.

**Cost.** One small write a minute. The table is written at level 1 too: 0.4.0 ignores it, and an old note only lengthens the look back. After hours without a majority, or without a note, the wait is as it was.

**Ruled out.** Revisiting the newest seconds first. A cap's earlier episodes would then wait until its present one ends, and be lost with the leader.
