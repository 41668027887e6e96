# A server that starts before a new region's leader keeps a lost table

Open. `OtherHistory.KnownIssueAServerThatStartsBeforeTheNewLeaderKeepsALostTable` shows it.

## How it shows

Every allocator's disk is lost, and one server cannot be stopped. Another server starts before the region that is created anew has a leader. No replica answers it, so it copies the first one's table,
and [belongs to the lost region](bug-other-history-believed.md) from then on. It holds the old caps, takes no change and gets no lease. In the test it is not ready, and `status` names it as of another region's history.
It did the same with none, one and two of the three new allocators running when it started.

Restart it once `status` shows a leader. The lender may go on running. [The manual](../docs/storage.md#after-the-loss-of-every-allocators-disk) gives the order that avoids it.

## Why it is open

The copy cannot be refused. Until a new allocator speaks, the server sees just what it sees after a restart in an outage, where it must copy a peer's table to forward anything. So a fix has to give the table up afterwards.

| Considered | Why not |
| --- | --- |
| Copy nothing while an allocator of another region is heard | It does not help a server that starts before them, and one old allocator could keep servers from starting in an outage |
| Let the filter follow the new leader while the table is only a copy | The feed takes no version below its own, and the lease client would report the lost region's version as applied |
| Start the node afresh inside the process | The likely fix, but not a small one: workers read the table and the gates from other threads, and leases and pledges were given by that table |
| Exit, and let the supervisor restart it | A server has no such failure today, and a program that embeds the library would have to handle it |
