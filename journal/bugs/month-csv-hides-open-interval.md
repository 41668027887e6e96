# A month's bill that was exported at midnight lacked its last interval

**Found by** the tester of clients and tools (a model).

**How it showed.** `usage --month M --csv` at 00:00:00.1 claimed the whole month with no gap, but its percentile left out the last five minutes. 0.4.0 does so too.

**Cause.** An interval stays open until the servers' last second is in, and the list's CSV does not show that.

**Fix.** For up to 5 s after the period's end, by its own clock, the command asks again while any page says `open`. So a listing that crosses an interval's end is also fetched anew.
A client whose clock is over 3 s ahead of the region's stops asking too soon, so the list's CSV also has `open` as its last column.

**Test.** `Slips.ABillWaitsForTheLastSecond*`, `Slips.ABillInCsv*`, and the tester's script, once that shifts the command's clock together with the nodes'.

**Cost.** Such a command takes a second or two longer. A program that insists on the CSV's nine columns must now take ten.
