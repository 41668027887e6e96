# Why a server's memory kept growing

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

A meter now trims its ring when under an eighth of it is in use. `Meter.GivesBackTheMemoryOfABusySecond` tests that. The soak was not run again.

## Allocators

They had not levelled off, at about 0.8 kB for each change. Two stores grow with each change and were not yet full after 41,000: the last 16 MB of deltas, and the last 200,000 lines of the record of changes. That they explain all of it was not checked.
