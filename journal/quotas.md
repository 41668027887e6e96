# Quotas

## The problem

A quota that a provider built on the API let 385 MB through where 200 were sold. It polled each bill, and then overwrote the
group's caps. A quota must bind within 3 s, never early, and among 1.2 million groups.

## Where the count lives

| option | why not |
| --- | --- |
| In the log, saved every so often | 1.2 million writes for each round, and a second copy of the bill that can disagree with it |
| On the servers, as a budget that they lease | Exact to the byte, but every packet pays, and the meter and the ledger change |
| The leader asks for each group's bill | A month is 8,928 rows for each page of 128 groups, and a round trip to every server |
| **Each replica's book keeps a month's sums** | Chosen |

None of the others was built.

- `span_sums` has a row for each page that someone has asked about. It changes in the transaction that books a statement, so it
  survives a restart, and a region without quotas has no row. The first read of a page adds up the month so far.
- A book is up to five minutes behind. So a majority of the replicas preview the servers' open statements, by the code that bills use, twice
  a second. Each names only the groups that could reach a mark within ten minutes at their caps: at 1 Gbps and 20 TB, those within
  0.75% of one. Past 2,000 such groups it asks for every busy one, once a second.
- Every replica keeps the counts, so a new leader has nothing to load. One that is still copying its book decides
  nothing.

## What is saved

Only a count that changes a decision. Whether the quota binds is then a function of that count and the plan, and not a flag.
With a flag, a decision that was in flight could bind a group that had just bought more, and a purchase would wait for the
controller. A saved count only rises, so a replica with an empty book lifts nothing, and two that both submit do no harm.

The month's end is one more entry among the ends of boosts, so it needs no book.

## Pools

A pool is only a name in its groups' plans, and its size is the sum of their quotas. With a pool as an object, or one group
that points to another, imports, restores and deletions would each need rules for a dangling name. Each group saves the
others' sums with its own count. A deleted group [leaves its bytes behind](bugs/deleted-group-refills-its-pool.md).

## Backups

Usage is in no backup, so the route appends each count to the image. Only a restore into another region uses them. Old servers
may bring their records there, so the count is the higher of the book's month, and the backup's count plus what followed it.
The backup's own interval counts only if the book shows no sign of the old region.

## Measured

Three allocators, two servers and the client shared two cores of a crowded host. Every group had a quota, and the region was minutes old.
Each column is one run.

| | 30,000 groups | 1,200,000 |
| --- | --- | --- |
| From the last byte until the lower cap is saved, eight times | 0.58 to 1.19 s | 0.45 to 1.29 s |
| 5,000 quotas run out within 1.3 s: the last is saved, after the last packet | 1.36 s | 1.32 s |
| Reading a quota, and a top-up: medians of 30 | 4.5 and 5.2 ms | 4.4 and 3.6 ms |
| A backup, with the counts | 0.23 s | 1.16 s |
| An allocator's memory | 78 MB | 1,487 MB, and 1,400 with no quotas |

The first sums of a page over 31 days took 245 ms of CPU if all its 128 groups had been busy throughout, and 28 ms if none had. Reading them
again took 0.12 ms. With the 100 ms between two looks, that gives 370 to 1,000 groups a second. A whole region with a month of usage was not timed.

40 seeds of the simulator's `quotas` passed. One light run of the second checker's part `nodes` used up 10 quotas and found nothing wrong with them.
It broke the floor on seven caps in one second, while a server waited 0.78 s for a core.

## What was wrong at first

Three guesses fell to the independent tester, and each has its file in `bugs/`: that a pool's saved sums stay good enough to judge a new plan by,
that the leader hears every server, and that any replica's count is harmless because counts only rise. A pool's count also holds the others' allowances,
which do not. Keeping those sums fresh cost an event for each group at each top-up, and was dropped.

## Not done

- The simulator's quotas lower no cap, as its auditor knows only the scenario's changes. The second checker covers that.
- A decision raises the group's version, so an `If-Match` write can lose to one.
