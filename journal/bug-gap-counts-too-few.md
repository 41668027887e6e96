# gap-counts-too-few: a gap names fewer seconds than were lost

**Open, and no test shows it.** The bill is too low and has its gap, but the gap is too short.

**How it showed.** Twice in two runs on real processes ([finding 23](independent-check.md)). Two replicas had been replaced. Twelve seconds into an interval, their successors and every server were killed, the third replica went back to an old disk,
the two removed ones were started, and the servers came back on empty disks. Five of six servers' gaps said 1 s, where groups lacked 1.6 to 3.1 s of traffic.

**Tried.** `FakeRegion` played the same without the removed replicas, at 54 mixes of moments and downtimes. Its gaps always covered what was lost. So the cause may lie with the removed replicas, which can set the region's clock and answer the servers. That was not traced.
