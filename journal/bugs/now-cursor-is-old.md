# A cursor for "from now on" could be old

**Found by** the tester who followed up leads (a model).

**How it showed.** An allocator that had just come back answered `events?last=0`, and the 50 changes that it had missed then followed that cursor.

**Cause.** `last` reads the allocator's own log, without a majority.

**Fix.** `last=0` reads through the majority. A larger count still needs none, as the status page shows those events in an outage.

**Test.** `Events.ACursorForThePresentNeedsAMajority`.

**Cost.** Without a majority, `last=0` is answered with 503.
