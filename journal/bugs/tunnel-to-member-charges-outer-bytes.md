# Open: a member pays for each copy that another member's tunnel floods

**Found by** the tester of the fixes for routers (a model).

**How it shows.** With three far ends, the sender got 17 to 25% of its cap, and was billed 4.7 MB for 1.3, with no gap. Release 0.4.0 was
right here, but [did not cap the receiver](tunnel-to-member-is-free.md), which is worse.

**Likely cause.** `waits_below_tunnel` leaves the source's payment to the device below, which sees every copy.

**A fix to try.** Charge the inner length once for each passage.

**Test.** `test_known_issue_copies_into_another_members_tunnel_are_billed_once`.
