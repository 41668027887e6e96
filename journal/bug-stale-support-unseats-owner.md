# Support against one owner unseated the next

**Found by** the simulator: `storms` 3389.

**How it showed.** Two replicas challenged an owner on a slow path at once. One won, and 10 ms later the other replaced it, as "out of touch for 9 ms". The two changes left a full cap a second of 88.6%.

**Cause.** The winner had supported its rival against the old owner. Support lasts 40 ms, and was not tied to an owner. A lost roll call made the rival take the office for vacant, and it stood on that support.

**Fix.** A replica forgets its supporters when it learns of a new ballot.

**Test.** `Floor.HoldsThoughTwoReplicasChallengeTheOwner` plays that seed, which missed the floor before.

**Cost.** None was measured. A candidate that learns of a new ballot must canvass once more, which takes up to 10 ms and a round trip.

**Review,** by reading. Support that is still on its way when the ballot changes is counted, so the same race is left with a third replica's late answer. It was not reproduced. Ignoring answers to canvasses from before the change would close it.
