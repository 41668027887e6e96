# slice-threads-wait-behind-a-large-fleet: 700 servers on one machine lost up to half of a second

**Found by** timing 0.5.0 against 0.4.0 on a full machine (a model). It was a regression.

**How it showed.** The first second of traffic fell short by 13 to 49%, and the whole run by 2.5 to 6%. 0.4.0 lost 5% and 1%.

**Cause.** [An earlier fix](late-servers-swamp-their-owners.md) stopped raising the slice threads' priority. When many
caps get busy at once, each recalls a default slice from every server. Hundreds of servers then wake together, and the
threads that must take their answers waited behind them.

**Fix.** All slice threads raise themselves to niceness -10, as under the packaged units. At first they went only to -5,
and only from 256 servers on, for the table's last column. [Later runs](../no-cliff.md#the-second-round) reversed that.

| niceness of the slice threads | 700 servers | 96 servers, with many small full caps |
| --- | --- | --- |
| 0 | 2.5, 5.6, 3.4% | 11.0, 10.0% |
| -5 | 1.3, 0.9% | 14.2% |
| -10 | 1.2, 1.2, 2.7% | 24.3% |

**Tests.** `RealSliceThreads.GoAheadOfServers`.
