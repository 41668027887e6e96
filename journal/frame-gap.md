# The frame gap follows the round trip

## The problem

A server sent an owner its news at most once in 35 µs for each server of the roster, so that an owner got 30,000 datagrams a second whatever the region's size. With 1,000 servers that is 35 ms, and a packet that needs a token waited for it on both ways.

## A fixed gap

[In the simulator](shards.md), where code took no time, 4 ms cut the shortfall from 0.55 to 0.15%. On [1,000 real servers that share 32 cores](thousand-servers.md), every shorter gap was worse. These are single runs of seed 770200, with 24 shards:

| gap | control traffic | allocators' cores | leases lost | shortfall |
| --- | --- | --- | --- | --- |
| 35 ms | 19 MB/s | 3.8 | 665 | 8% |
| 18 ms | 22 MB/s | about 5 | 2,184 | 25% |
| 4 ms | 27 MB/s | 7.2 | 2,297 | 33% |

The machine's own host took cores away during a run at 10 ms, which lost 9,732 leases, and a little during the last two rows. Those three runs were invalid.

So the long gap is right where CPU is short, and only there.

## The rule

A link's gap is four round trips, from 4 ms up to the old value. The round trip includes the time for which a datagram lies unread at either end. So a busy owner or a starved server lengthens the gap, and that lightens its load.
A long path gets the long gap too, which is no worse than before. Rosters of up to 114 are unchanged.

- Both ends pace their frames and acknowledgements by their own measure. They may disagree, so timeouts allow for the longest gap, as they did.
- An owner sizes its pools' queues and its tokens' lives by the mean gap of the links that it has lately heard.

Simulated, 1,000 servers and twenty caps of 20 Mbps on all of them, half of them full. All allocators pause for 0.5 s. One run each, at the simulator's fixed costs:

| | emptiest second | shortfall | smooth delay, p50 and p99 |
| --- | --- | --- | --- |
| 35 ms, with two slice threads | 94.3% | 3.0% | 28 and 61 ms |
| By the round trip | 99.1% | 1.6% | 2.6 and 7.0 ms |

On a quick path, urgent news and acknowledgements are now as unpaced as in a small region. So `OrderedStream.InALargeRegionAcknowledgements*`, which bounded them on a path without delay, has become `InALargeBusyRegion*`, with the same bound and a round trip of 10 ms.

Four round trips was not tuned. It is what takes a server that [rests](thousand-servers.md#rests) for 10 ms to the old gap. The rule was not run on separate machines, where a round trip of 2 ms gives a gap of 8.
