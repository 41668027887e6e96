# Support against one owner unseated the next

**Found by** the simulator: `storms` 3389.

**How it showed.** Two replicas challenged an owner on a slow path at once. One won, and 10 ms later the other replaced it, as "out of touch for 9 ms". The two changes left a full cap a second of 88.6%.

**Cause.** The winner had supported its rival against the old owner. Support lasts 40 ms, and was not tied to an owner. A lost roll call made the rival take the office for vacant, and it stood on that support.

**Fix.** A replica forgets its supporters when it learns of a new ballot, and ignores answers to its earlier canvasses.

**Test.** `Floor.HoldsThoughTwoReplicasChallengeTheOwner` plays that seed, which missed the floor before. `Election.CountsNoSupportThatWasAskedForAgainstTheLastOwner` has the late answer.

**Cost.** None was measured. A candidate that learns of a new ballot must canvass once more, which takes up to 10 ms and a round trip.

**Review.** The first fix still counted support that was on its way when the ballot changed. The second test shows that. It is rare: 3,000 takeovers of the lease protocol alone, with jitter and loss, went the same way with and without the second fix.
A rival that has not yet heard of the winner can still replace it, as when the two are cut from each other. It has no way to know.
