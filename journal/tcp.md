# TCP at a full cap

**The problem.** Beside one HTB shaper with the same cap, TCP got too little in four ways: alone on a long path, beside a flood to another address, beside an upload, and on the last server left.

## Causes and remedies

| cause | remedy |
| --- | --- |
| A slice had a queue of 3 to 5 ms, and a pool of 2 ms or up to 240. CUBIC needs a queue to keep the cap busy after a loss | 20 ms at both |
| Both allowed bursts of up to 40 ms or more. The guard takes a burst back a second later, as a hole that is longer than the queue | Two packets and 2 ms |
| Slices follow demand, and TCP's demand is its slice. So every division of a cap was stable, however unfair, and a margin left in the pool was never asked for | A standing queue counts as up to 30% more demand, and TCP's slices have no margin |
| Acknowledgements waited behind the upload | Short packets and sparse flows pass the queue at a slice |
| A server without tokens had a slice of twice its demand. Flows that have timed out offer next to nothing, and so cannot grow | It keeps the default slice while the cap has room. Alone, this left the last server at 0.0 Mbps |
| Its slice fell to nothing while the cap still counted as full, and the owner then set its empty claim aside. Single packets are never reported, so nothing passed for 10 s | Such a server keeps its claim, and its slice if no server can have tokens: 14.4 Mbps |
| A dense flow of a full cap got a lane, which has no queue | TCP keeps its queue up to 100,000 packets a second |

The third makes many queues act as one. Each plan moves share towards the longer queues, until all are alike, as they are in one shaper.

## How TCP is told from other traffic

By its protocol number. Other traffic would only fill a longer queue, so it must not get one.

- *By loss:* give the long queue while little is dropped. BBR loses a fifth of its packets at a short queue and none at a long one, so it would stay where it began. Probing would give every flood the long queue now and then. Not built.
- *By the pattern of arrivals:* the gauge of evenness that small caps use could not tell TCP from random arrivals.

The price is that QUIC gets the short queue. TCP that does not back off [gets the usual buffer back](bugs/tcp-bursts-miss-the-floor.md).
The simulator and the lab can send such TCP. Only `scripts/bench-tcp` has senders that back off.

## Passing the queue

A queue for each flow would split a cap's asks among them. A second queue for sparse flows traps a stream of acknowledgements in the slow one after one long packet, as it always has a packet there.
So there is one line, and a short packet joins it right behind its own flow's last, or at the front. Fragments and IPv6 extension headers hide the ports, and nothing passes while such a packet is held. Nothing passes at a pool.

## Figures

`scripts/bench-tcp` on three cores of a busy machine, with four servers and a cap of 100 Mbps. One run each, of 4 or 5 s. Cells are Mbps of goodput, and the part of segments sent again where it was measured.

| case | four counters | fair addresses alone | and these remedies | HTB |
| --- | --- | --- | --- | --- |
| One CUBIC flow, round trip of 40 ms | 76.4 | | 90.7; 0.0% | 96.3; 0.0% |
| Eight of them | 88.7 | | 96.3; 0.1% | 96.1; 0.1% |
| Beside a flood on the same server | 25.3 | 46.3; 3.9% | 47.8; 4.4% | 48.3; 0.0% |
| on another | 53.6 | 21.0; 0.9% | 48.8; 0.1% | |
| on all | 57.3 | 49.8; 2.0% | 47.1; 1.5% | |
| Beside an upload that fills 10 Mbps, on all servers | | 57.2; 5.9% | 90.8; 0.5% | 96.2; 0.4% |
| on one | | 47.4; 0.0% | 96.0; 1.5% | |

These runs came before the slices lost their margin, and before the last two remedies. What each remedy gains by itself was not measured.
With four counters, a flood on another server has also left 14 Mbps: which division the flows settled on was chance.

[The page of past figures](past-figures.md#tcp-on-small-caps-on-050) has the figures with all the remedies. On crowded cores, the same rules for TCP once gave 84 Mbps beside an upload, 89 at a round trip of 40 ms, and 878 to eight BBR flows.

## Open

- Another address's pings often have a p99 of 21 to 24 ms, so they do not always pass the queue. Nothing passes at a pool, which may be why.
- Not measured: caps under 10 Mbps, and 1 Gbps on a long path.

## The last runs of 0.4.0

[The page of past figures](past-figures.md#tcp-on-small-caps-on-050) has one run of each case on `114e6b87`. Four figures are worse than on `c1e6a28e`, and the cause is not traced. Both machines were busy, and the seeds differ.

| | `c1e6a28e` | `114e6b87`, seeds 504712 and 1977 |
| --- | --- | --- |
| Beside a flood on another server; on the same one | 47.9; 49.0 Mbps | 25.1; 42.7 |
| One CUBIC flow at 100 Mbps and 100 ms | 94.2 Mbps | 82.3 |
| Pings lost beside one at 10 Mbps and 100 ms | 2.6% | 12% |
