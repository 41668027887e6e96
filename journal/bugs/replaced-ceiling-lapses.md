# An address had no ceiling while a heavy change replaced it

**How it showed.** An independent tester replaced a ceiling by a wider one of the same size, in a `PATCH` that also added 150,000 members. One second held 410 to 525% of the ceiling.

**Cause.** A heavy edit is written into the live table by another thread. It erases the old ceilings first and inserts the new ones last. Members that move were bridged meanwhile, and ceilings were not.

**Fix.** The same bridge now covers ceilings: until the edit is written, an address that has no new ceiling is found under its old one.

**Test.** `GroupTable.AnotherThreadFindsAnAddressWhoseCeilingIsReplaced*`.

**Cost.** While such an edit is written, packets of groups with ceilings take the slower look-up.

**Review.** Another tester moved the address to a group that had never had a ceiling, whose packets skip the look-up of ceilings: 249 to 368%. An edit now turns that look-up on first, and the test moves the address each time.
