# An event named a group by its serial after a large import

**Found by** the tester of clients (a model).

**How it showed.** A `cap_full` just after an import of a million groups named `#117928809015408`, and the log keeps that for good.

**Cause.** Events and rates read names from the usage book, which takes new ones 50,000 at a time.

**Fix.** They first look among the names that have yet to be stored.

**Tests.** `GroupWatchTest.GivesTheNamesOfALargeImport*`.

**Cost.** None.
