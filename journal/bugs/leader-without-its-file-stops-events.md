# A leader without its telemetry file stopped all events

**Found by** the tester who checked a record of requests against the promises (a model). 0.4.0 has it too.

**How it showed.** The leader's disk stuck while nobody wrote, or its `telemetry.db` could not be opened. No condition got an event, and with the stuck disk the leader's own `status` was healthy.

**Cause.** Only the leader watched, on the thread that holds that file.

**Fix.** When the leader's book has not answered for 3 s, the first allocator whose book does watches in its place. An allocator whose monitor has stood still for 10 s says `cannot keep usage` of itself.

**Test.** `Events.AnotherReplicaWatchesForALeader*`. The stuck disk has only the tester's script.

**Ruled out.** Handing the lead over would move every cap's owner for the sake of events.
