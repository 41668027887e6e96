# Nothing that happened without a majority got an event

**Found by** the tester who tried the status page as a new user (a model).

**How it showed.** After the leader, a second allocator was killed. That death never got an event, and nor did the drops that followed. Both dead allocators kept their load figures.

**Cause.** Only a leader watched, and a new one looks back 8 s, at caps alone. The figures of load had no age.

**Fix.** An allocator that knows no leader, and hears servers of which none has a lease, goes on watching. It writes its reports against a private copy of the log (`telemetry/rates/held_events`), and submits them when there is a leader again. `status` gives no load for an allocator that it does not hear.

An allocator that was only cut off must not call the others dead. So it drops its events if a leader reported it missing meanwhile, or if it heard no more than half of the servers and all was over within 8 s.

**Ruled out.** A new leader could sweep all the seconds since the last one. But nothing records where that one stopped, and no server knows when an allocator died.

**Tests.** `Events.WhatHappensWithoutAMajority*` and `HeldConditions.*`.

**Cost.** Each surviving allocator asks the servers for their drops once a second during an outage, and holds up to 20,000 events.

**If no allocator ran throughout,** the held events were lost with its memory. The first allocator to lead after its start now sweeps the seconds since its book's last entry, and reports the episodes that the log lacks (`Events.SoItIsIfNoReplicaRanThroughout`, `Conditions.SecondsThatNobody*`).

The tester of that fix (a model) showed that a condition which was open before swallowed all those seconds. It now lasts only as far as they bear it out (`Conditions.AndTellsLaterEpisodes*`).

**Held episodes were dropped** once the new leader had reported a later one of the same cap, as the tester of clients (a model) found. Now only one that overlaps a logged episode is dropped, and the others wait until the open one has ended (`HeldConditions.GiveWay*`).

**If every allocator was paused,** the leader looked back only 18 s, as the same tester found. A replica now notes any absence of its own, by a pause or a stop, and looks back over it if it is the first to lead (`Events.SoItIsIfEveryReplicaWasPaused`).
It goes back as far as servers keep their seconds, which is six hours. So that this ends in minutes, it asks up to 1,000 servers' seconds in each turn, and stops whenever a present second is due.
