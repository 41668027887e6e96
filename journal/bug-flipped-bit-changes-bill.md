# One flipped bit changed a bill

**How it showed.** One replica billed 38.5 MB where the others billed 5, for good.

**Cause.** SQLite does not check what a row holds, and neither did the book.

**Fix.** Sums, coverage and servers' statements start with a checksum, and compressed seconds carry zstd's. A second table lists each page of sums with its checksum, which shows a damaged index too. A replica that reads a damaged interval discards that interval, answers 503, and copies it from a peer.

**Tests.** `UsageTest.NoFlippedBitOfASumOrItsCoverageChangesABill`, `ASumThatIsMissingOrMisplacedIsCopiedAgain` and `AStatementWithAFlippedBitIsNotBooked` in `telemetry_test`.

**Cost.** Five bytes a row, as a field that earlier releases skip, and a small row for each page. Rows that they wrote have no checksum, and are taken on trust until they expire. Names and accounts have none.

**Ruled out.** Setting the whole file aside, as for grosser damage: a bit flipped on each replica would then lose everything.
