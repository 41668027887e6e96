# Why memory kept growing

## The problem

Under a soak of changing traffic, groups and faults, a server's anonymous memory grew by megabytes in its first minutes, and had not levelled off after an hour.

## What grew

Eight servers with two threads each ran for 45 minutes, with 500 groups, 15 changes a second and a fault every few seconds. One ran under `heaptrack`.

| minute | 0 | 5 | 10 | 20 | 30 | 45 |
| --- | --- | --- | --- | --- | --- | --- |
| a server that was never restarted, MB | 23.9 | 32.7 | 34.4 | 35.5 | 35.6 | 35.9 |
| an allocator, MB | 4 | 23 | 31 | 41 | 48 | 57 |

- From minute 10 to 20, most new heap was SQLite's page cache, which stops at 1 MB.
- From minute 28 to 43 the heap grew by about 210 kB, of which 203 were the logs of meters. A meter logs its last second in up to 2,000 entries, in a ring that never shrank.
  So each cap kept the memory of its busiest second for as long as its gate stayed open. With 60,000 caps that could have come to about 2 GB.
- Nothing else grew by over 4 kB in that time.

A meter now trims its ring when under an eighth of it is in use. `Meter.GivesBackTheMemoryOfABusySecond` tests that.

## Allocators

They grew by 0.8 kB for each change, and that soak made only 41,000. So a second one, at `d462c899`, made 220 a second: three servers, 500 groups, moving traffic and no faults. One change in twenty deleted a group.

| minute | 0 | 4 | 8 | 14 | 20 | 30 | 44 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| changes, in thousands | 0 | 58 | 115 | 202 | 288 | 411 | 572 |
| two allocators, MB | 4.1, 4.2 | 41.0, 41.0 | 69.3, 69.4 | 107.4, 107.5 | 111.2, 111.3 | 111.8, 111.8 | 112.1, 113.0 |
| a server, MB | 4.5 | 12.5 | 13.0 | 13.5 | 13.5 | 13.7 | 13.7 |

The growth ends where the record of changes is full. The third allocator ran under `heaptrack` for 16 minutes after that. This is what it still held of that time's allocations:

| what | MB | its bound |
| --- | --- | --- |
| The record of changes | 36 | 200,000 entries |
| Deltas for servers | 24 | 16 MiB by its own count, which leaves out each block's overhead |
| The log since the last snapshot | 5 | A third of the snapshot |
| The names of deleted groups | 0.8 | 1,200,000, at 80 bytes each for a short name |
| All else | under 0.4 | |

So there was no leak. Only the deleted groups were still filling their store.
