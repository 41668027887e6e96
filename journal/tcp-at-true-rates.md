# TCP beside UDP, on long paths, and up to 100 Gbps

**The problem.** [The queue at the lane](fast-tcp.md) left TCP 93% of a cap of 10 Gbps, on one thread. UDP beside it halved
the cap. No test had a sender that backs off, so nothing was known of long paths or larger caps.

[The page of past figures](past-figures.md#tcp-on-large-caps-before-060) has the final figures. Those here are single runs on four cores of a busy
machine, or from the simulator.

## A simulated sender

`sim fuzz --family downloads` plays CUBIC and BBR with offloads on caps of 1 to 100 Gbps, and then plays the same senders
through a model of one shaper. A seed fails under 95% of that goodput. It showed at once what no test machine could: on a
large cap, **goodput is decided in the first 200 ms.** CUBIC ends its slow start when its delay rises by 4 ms, and then needs
tens of seconds to double. A slice that merely follows the demand causes just that delay.

The first model ended the slow start at a single late packet. Linux wants eight samples of one round, and so does the model
now. It still lacks Linux's test of trains of acknowledgements, and BBR's search for policers.

| change | what it gave |
| --- | --- |
| Reports say that demand is TCP. Such flows share half of a cap's room, not at most their own rate again, and a sole carrier gets all of it | Seed 39: 55% of the shaper, and then 98%. The next two rows came in between, and were not run apart on it |
| A report of silence says so too, and the sole carrier keeps the cap | Seed 68, one flow at 100 ms: 87%, then 100%. The codec had left the new field out of such reports |
| Demand is averaged over four times the longest recent pause, and a pause so long is no end | 40 seeds of CUBIC at 3 Gbps and 20 or 100 ms: three misses, then two, and the worst went from 78% to 86%. A fixed 25 ms did no better, and would slow every move |
| A router's thread holds 64 MB, and a simulated one any amount | Seeds 12 and 75, at 75 and 50 Gbps: 14% and 17% with 30 MB, and no miss without that limit. The row above came in between |

Five of seeds 0 to 119 [still miss](bugs/slow-start-outruns-its-slice.md). None breaks a promise, and the fullest second held
100.2%. The family does not judge losses. In one trial of 80 seeds, with the 30 MB, 16 lost more than twice the shaper's and
over 0.5%: all but three were BBR.

## UDP beside TCP

The emptiest second of a cap of 2 Gbps had 35 to 54%. There were four causes, and each hid the next.

| cause | cure |
| --- | --- |
| A router kept all packets between two addresses in order, so UDP followed TCP through the TAP | TCP is a flow of its own |
| TCP keeps its lane full, so UDP always overflowed. And under half of the bytes, TCP lost its queue | TCP may fill 9 to 14 sixteenths of the lane, and other traffic 12 to 16. On a full cap that is dropped on its core. A tenth of TCP keeps the queue |
| After one stall, UDP stood in TCP's line, and all later UDP had to follow it | It waits ahead of the TCP |
| Credit serves all packets, so TCP spent what UDP had drawn from the room above its own | Credit is set aside once such a lane is half full, and TCP is checked against its limit even with credit in hand |

With the first two, two of four cases still had a second of 54 and 82%. With all, twelve runs of twelve kept 97%.

TCP's limit grows with its wait, so that the queues of several threads drain about in order. That was not measured apart.
A waiting packet's rank is still drawn at each try. It now decides only between light and not, which no draw changes
at a single cap.

## The copy through the TAP

In a profile of the thread, clearing pages, the two copies of the TAP and a third into a vector took 26 of its 55 points.
The third is gone: a large packet keeps the buffer that it was read into. With 45% of steal time, that gain could not be
told from noise. Connections that forbid fragments are now spread over the threads. On four, eight flows get 99% at 10 Gbps,
and 91 to 99% at 25 Gbps, where the daemon takes 2.4 to 3.6 cores.

So a core carries about 8 Gbps, and 100 Gbps of full caps would take more than the eight threads. These ways to do without the
copy were weighed. Only the first was run.

| way | why not |
| --- | --- |
| No queue | At 10 Gbps: 77 and 79% for 1 and 8 CUBIC flows, and 18 and 73% for BBR, with 1 to 8% sent again |
| `NFQUEUE`, which holds the packet and shows only its header | It would keep all policy in the worker, so it is **the one to try next.** But no tc hook can reach it. It needs a bridge in a namespace of its own, which the unit forbids, and this kernel lacks `nft_queue` |
| `tbf` or HTB behind a veth, in front of the lane | It is a second queue with rules of its own. Its rate must follow each slice and the UDP beside it, under the lock on all devices |
| Departure times with `fq` | This kernel has none, and one clock for a cap cannot spare a light address |
| Holding the acknowledgements | They may take another router |

## QUIC and short downloads

UDP on port 443 that forbids fragments counts as TCP. At 100 Mbps QUIC went from 95% of the shaper to 102%. At 1 Gbps it had
63% before and 60% after, on busy cores, as the TAP cuts its offloaded packets into 80,000 a second.

A default slice now lets TCP burst by 300 kB, as far as it can pay that off in 250 ms. In the simulator, 100 kB on a cap of
100 Mbps over eight servers, with the owner 30 ms away, takes 1 ms. With workers it takes 37 ms, one round trip more, since a
thin lane holds only 64 kB.
