# The largest writes starve servers that share their cores (open)

**Found by** [a benchmark](../floor-costs.md#the-third-round): with 96 servers on 32 cores, writes of 200,000 members left a bystander a second of 79 to 87% in 3 of 12 runs.

**Cause.** The host runs out of cores. Every server applies the write at the same moment, on a thread of its own that needs 0.15 s, so 96 of those compete with 96 event loops.
A server that waits for a core forwards nothing, and a strict cap can make up only about 20 ms of that. The write itself gave no server's loop a turn of over 12 ms on a quiet host.

**How it was traced.** `scripts/bench-limits` was changed to read how long the loops waited for a core, and to arrange the cores in three ways in turn.
With 12 servers on four busy cores, the two servers that carry the dense customer ran for about 5% of a poor second, and waited for over half of it.

Six runs of `e1862f2` with 96 servers on 32 cores each made four trials of every arrangement: two replacements, and two floods of 24 `PUT`s. In four runs the machine's own host kept its cores waiting for under 9 s in all:

| those four runs | the dense customer's emptiest second, % | the thin one's | a dense server's wait in a flood, s |
| --- | --- | --- | --- |
| All share all cores | 90.6 to 99.3 | 96.7 to 98.9 | 0.54 to 0.89 |
| The same, with the servers' loops five steps of priority up | 92.9 to 99.4 | 97.6 to 99.1 | 0.40 to 0.73 |
| The two dense servers have one core each, for all their threads | 96.8 to 99.7 | 97.8 to 99.1 | 0.22 to 0.37 |

They lost no lease. In the fifth run the host's wait was 26 s, and one flood on shared cores left 86%. In the sixth it was 283 s, and every arrangement missed, down to 24%, with up to 86 leases lost. The first 79% came with a wait of 183 s.

So one core of its own is enough for a server, and the misses need a host that falls short of what [the promises assume](../../docs/promises.md).

**Tried.** The higher priority gained about two points, and did not help on the starved host. It was not kept: on a server whose cores are all busy forwarding, the write would get a quarter of a core in place of half, and [a server that is a second behind loses its lease](large-write-loses-leases.md).

**Test.** `FloorKnownIssue.ServersThatKeepWaitingForACore` gives two simulated servers such waits, of 40 ms each for 0.6 s, and gets 82%. It makes no write, as the simulator gives other threads' work no cost. Waits of 20 ms left 93%, and of 60 ms 60 to 63%.
