# A source that paid as it left was billed for what the destination dropped

**How it showed.** On a full machine, `test_both_ends_pay_for_what_nat_*` once billed the source for two packets more than arrived.

**Cause.** After NAT, both ends pay at one outgoing hook, in turn. The source was billed between the two, so any packet that
was lost while it waited for the destination's cap stayed on its bill. A smaller second cap shows that every time.

**Fix.** The packet remembers that it owes that bill, also while it waits, and both ends are billed as the queue takes it.

**Test.** `test_a_source_that_pays_as_it_leaves_is_not_billed_for_what_the_destination_drops`.
