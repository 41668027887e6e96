# restart-brings-back-lifted-block: a restart in an outage brought back a block that had been lifted

**Found by** the tester of zones and outages (a model).

**How it showed.** A server restarted beside a stale allocator. It showed the newest version, but dropped all of an unblocked group, and gave a raised one 19% of its share.

**Cause.** It took the allocator's table first, and the newer one from a peer. Raises from a peer are withheld, so the caps of a table that no packet had gone by stayed in force.

**Fix.** No raise is withheld until the process has forwarded by a table that is as new as its record.

**Tests.** `OutageRestarts.AStaleReplicaTakesNoRaiseAwayOnAnyDisk`.

**Cost.** None. The peer's version could as well have been the first table.
