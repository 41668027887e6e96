# Usage in backups

## The problem

Usage is the provider's revenue. Every allocator keeps 100 days of it and every server two, but no backup had any. After
the loss of every allocator's disk, 98 days were gone.

A restore meets bytes that the region already has: its own, those that surviving servers hand in again, and those of an
earlier attempt. And a book is large. A busy group adds about ten bytes to each interval, so 30,000 of them make 9 GB
in 100 days, while the API holds each body in memory.

## Options

| | why not |
| --- | --- |
| A copy of `telemetry.db` | It can only replace a book, so the new region's own bytes would go. It also ties backups to the tables |
| Finished bills, added to the book | Nothing says which seconds they have, so a second restore or an adoption counts them again |
| Streamed HTTP bodies | A new way through the server and the client, and a broken connection starts 9 GB again |
| **What one book gives another, in parts** | Chosen |

## The design

An interval's sums come with their `Coverage`, which says which seconds of which servers they hold. A restore gives them to
`UsageBook::adopt()`, as a peer does, in one transaction for each interval. So a repeat, a cut or a statement that is sent again
needs no rule of its own. Five things were new.

- **Two sums may be added if they share no second** (`Coverage::join()`). Peers never need that. But a region that is created
  minutes after the backup has its own bytes in the backup's last interval.
- **The backup carries the verdict on gaps** (`Coverage::vouch()`). A report works gaps out from accounts, lost periods and doubts,
  which the new region lacks. It goes by the rosters in the coverage instead. So the backup has a second coverage, whose rosters
  give just the gaps that the old bills had. They still close if a server brings those seconds. The region that the backup came
  from uses the plain coverage, as its own accounts know better.
- **Another region's time counts only up to this book's founding.** Two regions both have an `s0`, and the idle seconds of
  one would hide the other's gaps. What is left out becomes a gap. At first it did not, and a spare region that was made in advance
  billed it as zero.
- **Servers close their statements for a backup.** Otherwise it would lack 10 s to five minutes. A preview would not do:
  once its seconds are booked, the whole statement that follows cannot be. A server does it eight times in an interval at most,
  as a token that only reads can ask for it.
- **Peers hear of a restore.** Their usual rounds look two hours back, so they would have shown gaps for up to an hour. They copy at 1 MB
  a second, so the command gives each part to all allocators at once.

The book is read on the monitor's thread, 128 pages at a time, and an interval whose digest changes meanwhile is read again.

`GET /v1/backup` is a whole file by itself, since programs for 0.5.0 save only that answer. It stops at 256 MiB of usage, and
says so in a header and in the file. Below level 3 a backup is as before, since 0.5.0 restores no other.
The file first had a new format version, and then 0.5.0's command refused to save it, which would have stopped a nightly job. So it
has the old seal around its frames.

A quota's carried count assumed that no bytes of the old region lie in the last 5 s before the founding. The restored ones
do, in a quick drill, so that test now allows for `kFoundingTime`.

## What it cannot do

- Sums cannot be taken apart. If the book and the backup share seconds of an interval and each has others too, the backup's
  spare statements are merged, and whatever they lack stays a gap. That takes an adoption before the restore, or two
  backups of one interval.
- A region that ran beside the lost one cannot take its usage. The time after the backup is a gap there until its first own bytes.
  If it had traffic of its own all along, it cannot tell when the lost one ended, and only the backup's last interval is marked.
- A book does not remember whose usage it took. After a restore of the wrong region's backup, the right one's sums first passed for held,
  and billed zero. Now a sum that the book lacks, in seconds that it has, makes those and the time since the backup a gap. Until the
  right backup is restored, nothing shows the slip in the bills.
- Peers that copy a restore first counted as complete, so its only holder could be removed. They now refuse that, and backups. `status`
  still does not name them.
- Doubts about dates become plain gaps, which close if servers bring those seconds.
- A restore writes an interval in one transaction, and bills wait for that.

## Measured

`busy_backup` made the files, with every group busy both ways. Three allocators and two servers ran without traffic, on 14 cores
with a load of 60 to 70, and under 0.3% stolen time. So the times are upper bounds. One client asked each allocator for a bill
every 50 ms.

| | 30,000 groups, a day | 1,200,000 groups, an hour |
| --- | --- | --- |
| The file | 91 MB | 224 MB, of which 54 are groups |
| `backup --without-usage` | 0.1 s | 2.4 s |
| `backup`, three times | 3.7 to 4.3 s | 13 to 16 s |
| The command's memory | 55 MB | 184 MB |
| The slowest bill during a backup, and without one | 45 and 11 ms | 0.29 and 0.13 s |
| `GET /v1/backup` | 2.6 s | 6.5 s |
| `restore` into empty books, with the groups in place | 13 s | 53 s |
| The slowest bill meanwhile | 0.6 s | 5 s, which is the call's timeout |
| The same restore again | 2.3 s | 32 s |

## Each ceiling's own usage

This was not built. Servers already count each ceiling's bytes for `explain`, under a serial of its own, so no packet would pay
more. The rest is in the way.

- **Every reader of the book takes a key for a group.** A ceiling's key would be listed as `#SERIAL` in `usage --csv`, and be
  added to totals. After a recovery it would be an orphan, which makes its intervals a gap in every bill. It needs names with a
  parent and a member, which the names table, its checksums, the copies between books and backups lack.
- **Statements would change.** One closes by the number of its keys, so the order of messages in every simulated region with ceilings
  would too. A second column of tallies avoids that, but each rule of `Coverage` must then hold for both, and intervals from
  before level 3 must say that they lack it.
- **A ceiling's serial is no machine's identity.** A restore gives a ceiling that comes back a new one. A direction without a
  ceiling's cap has no line at all.

`tidegate explain` names a group's busiest addresses for as long as the servers keep those seconds.
