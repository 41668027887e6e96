# An idempotency key that was used again revived a token

**Found by** the independent tester.

A group token's secret was a function of the call, its key and the caller's token. A tool with a fixed key got the same secret again once
the region had forgotten the key, after 200,000 changes. A revoked secret then worked again, even on a later group of that name.

**Fix.** The secret comes from a random salt, which the call's saved result keeps for a repeat.

**Test.** `CustomerTest.AKeyThatTheRegionDoesNotKnowGivesANewSecret`.
