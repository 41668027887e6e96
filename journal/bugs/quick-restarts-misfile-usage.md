# Quick restarts put bytes into the next interval, or lost them

**Found by** the tester of clients (a model). 0.4.0 has both.

**How it showed.** After three to six planned restarts just before an interval's end, up to 2 s of traffic was billed to the next interval, with no gap. After eleven or more in a row, whole runs' bytes were lost, with a gap.

**Cause.** Each planned stop states a second of its own, so quick ones run ahead of the clock. A new run put its bytes into a remainder for the true interval only if the records ended exactly with that interval.
And once they were 5 s ahead, it held its samples in memory until the clock got there, which a stop did not wait for.

**Fix.** A run owes a remainder whenever its first second lies in a later interval than the present. Each such run names another second, as a book takes one remainder for each. A stop with bytes waits until they are filed.

**Tests.** `UsageTest.QuickRestartsMoveNoBytes*` and `UsageTest.NorDoManyLoseAny`.

**Cost.** Such a stop takes up to 2 s more. A crash in the first second after a stop in an interval's first 5 s also marks a second of the interval before.

**Ruled out.** A run could take no second of its own, and leave its bytes to the next run. But they would be unstated until then, and 0.4.0 would not find them.
