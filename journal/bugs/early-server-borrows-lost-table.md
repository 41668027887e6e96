# A server that started before a new region's leader kept a lost table

**How it showed.** A review found it. Every allocator's disk is lost, and one server cannot be stopped. Another server starts before the region that is created anew has a leader. No replica answers it, so it copies the first one's table,
and [belonged to the lost region](other-history-believed.md) from then on. It held the old caps, took no change and got no lease. With enough such servers, they were ready on even shares of the old caps.

**Cause.** The first table bound a process to its region for good. The copy cannot be refused: until a new allocator speaks, the server sees just what it sees after a restart in an outage.

**Fix.** A table binds only once the process has heard of a leader of its region. Before that, half a second of another region's leader makes the server start over: it revokes its terms as after a stopped clock,
forgets its version and its right to pledge, and loads a snapshot. The old table stays in memory until the new one replaces it, as for any snapshot, so workers need nothing new. Nothing is forwarded by it meanwhile.

**Tests.** `OtherHistory.ServersThatStartBeforeTheNewLeaderGiveUpALostTable`, `OtherHistory.AServerThatBorrowedItsTableOutlastsAStaleLeadersWord` and `RandomRecovery.IntoANewRegionWithServersThatStartEarly`.

**Cost.** A server that restarted in an outage follows a region that is created anew in its place, as it would after one more restart. A server that ran in the lost region still has to be restarted.

| Considered | Why not |
| --- | --- |
| Copy nothing while an allocator of another region is heard | It does not help a server that starts before them, and one old allocator could keep servers from starting in an outage |
| Start the whole node afresh inside the process | Workers read the table and the gates from other threads |
| Exit, and let the supervisor restart it | A program that embeds the library would have to handle it |
