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
others' sums with its own count. The price is that a deleted group takes its bytes out of the pool.

## Backups

Usage is in no backup, so the route appends each count to the image. Only a restore into another region uses them. Old servers
may bring their records there, so the count is the higher of the book's month, and the backup's count plus what followed it.
The backup's own interval counts only if the book shows no sign of the old region.

## Measured

At 30,000 groups with quotas, on two cores of a crowded host: eight quotas were saved as reached 0.39 to 1.25 s after their last
byte, and the last of 5,000 that ran out together after 1.23 s.

## Not done

- The simulator's quotas lower no cap, as its auditor knows only the scenario's changes. The second checker covers that.
- A decision raises the group's version, so an `If-Match` write can lose to one.
