# Two replicas could differ in an interval for good

**How it showed.** In one interval, a0 alone heard a server that then lost its disk or was removed, and a1 alone heard another. Each kept its own sums, too low and with its own gap.
A review found it in one random run of 4,500. It also showed on real processes, when all servers lost their disks just after an interval's end.

**Cause.** A book holds one sum for each group and interval, over all servers. It could take another book's interval only whole, and only if that included all of its own.
Two books with as many seconds of different servers also had the same digest, and were never compared.

**Fix.** A replica keeps each statement that it books as a *spare* (`telemetry/billing/spare_statements`), until every replica shows the same digest for that interval. A book that cannot adopt an interval asks for the spares that it lacks, and adds those whose seconds it does not have.
It asks once the server has gone or has passed those seconds, or a minute after the interval's end. The digest covers the seconds themselves.

Releases up to 0.2.0 stored only how many seconds an interval had, so no spare is added among those (`vague_until`).

**Tests.** `MergingTest.*` and `SparesTest.*` in `telemetry_test`. `HarshSeeds/FleetChangesTest.*` loses any number of servers and disks in a run, where the other seeds lose one.

**Cost.** Each statement is written once more, and is usually deleted within a few minutes. While a replica is away the others keep up to 256 MiB, and drop the oldest beyond that.
One book's spares are enough. After the upgrade each replica reads a peer's coverage once more for every interval whose digest has changed.

**Ruled out.** Sums for each server take 96 times the space in the largest region, and two days of statements about 6 GB. Dropping spares once a majority agrees fails if one of that majority then loses its disk.

**Two books that had both dropped their spares stayed apart,** each too low and with a gap. The limit took the oldest spares, whoever else had their sums. It now takes only those of intervals in which a majority has the same digest, and is applied once an hour.
Two majorities share a book, so of two books that differ one still has its spares, unless that shared book has lost its disk too. The price is that the spares of a book without a majority have no limit: by the figure above, 3 GB a day in the largest region.
`MergingTest.SoTheyDoIfBothHaveMoreSpares*` shows it.
