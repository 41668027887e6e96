# One flipped bit changed a bill

**How it showed.** One replica billed 38.5 MB where the others billed 5, for good.

**Cause.** SQLite does not check what a row holds, and neither did the book.

**Fix.** Sums, coverage and servers' statements start with a checksum, and compressed seconds carry zstd's. A second table lists each page of sums with its checksum, which shows a damaged index too. A replica that reads a damaged interval discards that interval, answers 503, and copies it from a peer.

**Tests.** `UsageTest.NoFlippedBitOfASumOrItsCoverageChangesABill`, `ASumThatIsMissingOrMisplacedIsCopiedAgain` and `AStatementWithAFlippedBitIsNotBooked` in `telemetry_test`.

**Cost.** Five bytes a row, as a field that earlier releases skip, and a small row for each page. Rows that they wrote have no checksum, until [the upgrade seals them](damaged-book-spreads.md).

**Ruled out.** Setting the whole file aside, as for grosser damage: a bit flipped on each replica would then lose everything.

**Review.** The first reproduction passes. Two other bits did harm. One in an account's last second stopped the booking of that server, and set the region's clock at a cold start: accounts now have a checksum, and a damaged one is opened anew. One in an interval's start was copied to the other books, which now pass over such a start. The tests are in `tests/telemetry/damage_test.cpp`.

A second review added the two that were left. A bit in an account's beginning hid or invented gaps in every book: the account's checksum covers it, and it is found again from the intervals.
A bit in a name lost a customer's row or gave it to another: names have checksums in a table of their own, and a damaged one is copied again. Until then, or if no other book has it, the group is listed as `#SERIAL`.
