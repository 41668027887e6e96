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

Four round trips was not tuned. It is what takes a server that [rests](thousand-servers.md#rests) for 10 ms to the old gap.

## A network that is full

With [threads to spare](joint-datagrams.md), a round trip of 2 ms gives a gap of about 10, and 1,000 servers send an
allocator as much as a host of [the separate machines](shards-on-separate-machines.md) carries. `sim run
--allocator-messages N` models that limit, with a queue of 500. At 65,000 the region collapsed, and stayed so.

The first guess was that the gap grew too slowly. But a quicker rule changed nothing. A count of the datagrams by kind
showed that **the gap bounded only a server's news.** Repeats and their acknowledgements left at once, and the owner's
news came between its answers. So loss took the links to 90,000 datagrams a second each way, and leases lapsed within
half a second.

1,000 servers at peak, seed 5103, for 2 s from a standing start, with a round trip of 2 ms. Limited runs have
`--slice-threads 8 --allocator-slowdown 1`, and the others code that takes no time. Each shortfall is one run; equal
runs with code time differed by a tenth or more.

| what waits for the gap | the gap | no limit | 65,000 | 45,000 |
| --- | --- | --- | --- | --- |
| News | four mean round trips | 0.31% | 56 to 62% | 88% |
| News | doubles at once, shrinks slowly | | 59% | |
| News | the longest, always | | | 82% |
| All but answers | four mean round trips | 0.44% | 2.2% | 10.7% |
| All but answers | doubles at once, and starts at the longest | 0.98% | 1.8% | 2.4% |
| All but answers (`df58181c`) | doubles at once | 0.46% | 2.0, 2.7% | 3.7, 4.3% |
| **All but answers, on a path that has lost any in 5 s** | **doubles at once** | 0.36% | 2.7% | 5.8% |

The floor held at 65,000 in the last four rows, and at 45,000 in none. On a sound path, a token that has waited in its
pool's queue should not wait for a whole gap as well. That took twenty thin caps from 0.55 to 0.78% in steady seconds,
and their median delay from 10 to 14 ms. Most networks carry far more than these, so the last row is shipped.

### Copies

A region of 96 servers has a fixed gap, and sends copies on a lossy path. At a limit of 65,000, 10,000 full caps lost
1.9%. At 40,000, the copies kept the network full. Seed 5101, 3 s:

| | shortfall | emptiest second |
| --- | --- | --- |
| Copies as they were | 48% | 0% |
| None | 2.8% | 93% |
| A gap's pause for every copy | 21% | 0% |
| None of a datagram over half full | 3.0% | 82% |
| Both of those | 3.0% | 93% |
| Fewer as a link's mean datagram grows (`32966762`) | 16% | 0% |
| **None for 16 gaps after a datagram over a quarter full** | 2.5% | 94% |

The shipped rule applies from 29 servers on. With 2% of all messages lost, the reference region's peak fell short by
0.41% under it, and by 0.29% under the rule before it in the table.

## The rules in 0.4.0

- The gap is four round trips, from 4 ms up to 35 µs for each server. A late answer or a loss lengthens it by up to a factor of two, and it shrinks again within half a second.
- With over 228 servers, urgent news, repeats and acknowledgements also wait for the gap on a path that loses datagrams.
- In smaller regions, such a path gets each datagram several times. With over 28 servers, that stops while a server's datagrams are over a quarter full.
- A late slice thread delays the others' answers by one gap at most, and never by over 4 ms.
