# override-blocks-leases: servers under `even-shares` never leased again

**How it showed.** With every fault over, a cap got 25% through one server and 174% through four, until the override was cleared or lapsed.

**Cause.** A server that is headless and hears of vouches concludes that its clock has stood still, and revokes. The override makes it headless without proof, again after each revocation.

**Fix.** What pledges prove is kept apart (`proved_headless_until`), and only that can show a stopped clock. Leaving the test out under an override would have blinded a server that has both.

**Tests.** `Override.*` in `tests/lease`.

**Cost.** None. As before, the unproved even share lasts for up to 900 ms into a lease that nobody vouches for yet.

**Review.** Both tests fail without the fix, and the first reproduction passes. The new signs of a stopped clock also go by the proved even share alone.
