# A drain shortly before a recovery left a false gap

**Found by** the tester of upgrades (a model), once: 101 s for a drained server, in an exact bill, after `--trust-disk`.

**Cause.** One trusted disk was from before the drain, so that time needed proof. A drained server stays in the others' rosters for a moment after its last booked statement. Those seconds counted as a new tenure, and with them the rest of the interval.

**Fix.** The seconds between a drain and a removal that the books saw within 30 s are not owed (`ServerAccount::awaited_removal()`).

**Tests.** `LostServersTest.ADrainThatOnlyOneTrustedDiskMissed*` had a gap of 276 s. The same cause had made `LostServersTest.TrustedImagesNeedProof*` fail in its old form, which is back. The tester's run was random, and was not repeated.
