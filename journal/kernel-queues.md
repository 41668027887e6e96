# Tracing datagrams through the kernel

**Problem.** The relay counted a datagram as gone when `sendmmsg` returned. With a gateway that answered no ARP for 1.5 s, three servers' neighbour queues then emptied on top of a full second: 124% of a strict cap.
Under a queue that drops its oldest packet, 12 MB were billed for 6 that left. [The manual](../docs/developers/kernel-queues.md) describes what the relay does now.

## Options

Only the chosen design was built. These were rejected by reasoning:

| option | why not |
| --- | --- |
| Small send buffers | There are 64 outlets, and each takes at least one message. That is 6% of a 10 Mbps cap on each server. A buffer that is small enough for a slow link throttles a fast one |
| Ask the neighbour table before sending | Routing rules [defeated that](bugs/no-route-stays-ready.md) before, and it misses device queues |
| Push stale packets out of the neighbour's queue with empty ones | It also pushes out control traffic, and misses device queues |
| `SIOCOUTQ` alone | It cannot tell a drop from a departure, or a busy card from a stalled one |
| Only bound each cap's backlog | One packet on each of 96 servers is 10% of a 10 Mbps cap. Behind a standing queue, a bound of 1% of a second starves the cap |
| Match stamps by `SOF_TIMESTAMPING_OPT_ID` | Threads share an outlet and its counter, and sends can fail. The stamp's copy of the packet needs no counter |

Stamps were [rejected earlier](bugs/own-queue-drops-are-billed.md) because a loss looks like a driver that gives none. So a missing stamp counts as a loss only after that next hop has given one, and a long run of missing ones marks the interval.

Packets are discarded after the policer and not before it. A stalled server thus keeps using its share, and no other server fills the second into which its backlog will fall.

## Results

Namespaces and veth links, on four cores of a busy machine. Each figure is one run.

| case | before | after |
| --- | --- | --- |
| No ARP for 1.5 s, three servers, 10 Mbps: fullest second | 124% | 100.0 to 100.2% in three runs |
| The same on 12 servers; with 2 Mbps and three threads; in a user namespace without root | | 100.2%; 100.0%; 99.9% |
| One server's neighbour is silent for 0.7 s, IPv4 or IPv6 | 108% | at most 101% |
| A link of 8 Mbps becomes fast | 136% | at most 101% |
| A head-drop queue, or a bridge's port, at twice the link's rate: billed ÷ arrived | 2.09; 2.05 | exact |
| A head-drop queue at 20,000 packets a second, two threads | | exact |

This kernel has no `fq_codel`, `sfq` or `netem`, and no real card was tried.

**A wrong guess.** At first a queue counted as stalled after 5 ms without a departure. Behind a queue that other traffic kept 20 ms long, each pause in sending was expected to shrink. Instead it caused the next one.
The threshold now adds twice the recent delay. Packets a second that arrived behind that queue:

| cap; offered | fixed 5 ms | with the recent delay |
| --- | --- | --- |
| 1,000; 2,000 | 601 | 945 |
| 1,000; 500, all on one of three servers | 256 | 478 |
| 10,000; 500 | 408 | all |

The second row lost 4%, though its cap had room. That was [mended later](bugs/standing-queue-costs-a-cap-with-room.md).

## Cost

One thread on its own core, one flow of 1,250-byte packets over loopback. Old and new ran in turn, three times each, while other work ran on the machine.

| load | before | after |
| --- | --- | --- |
| 1,500 a second, all traced: µs of the whole process for each packet | 55.6, 34.9, 39.4 | 46.7, 39.5, 49.6 |
| 50,000 a second, sampled | 4.03, 3.96, 3.85 | 4.20, 3.52, 4.62 |
| A flood: thousands of packets a second | 180, 175, 158 | 194, 204, 153 |
| 50,000 a second into a full head-drop queue, all traced: µs for each of the 33,000 that left | 4.45, 4.48, 4.55 | 19.0, 24.9, 25.8 |

The last row was not profiled. Traced datagrams lose segmentation, and each stamp is compared with the lost datagrams that still wait for their verdict.

## Links without stamps

At first such a link had no protection. A busy socket is never empty, so its unstamped datagrams all looked held, and the watch was turned off.
Now each outlet keeps a running total of the least memory that its datagrams can take. In a queue that keeps order, a datagram is gone once `SIOCOUTQ` is less than the total sent from it onwards.
That gives the backlog, but cannot tell a drop from a departure, so any delay or refusal makes a gap. A link without carrier frees datagrams at once, so the server asks for the device's state.

The tests hide the stamps by rewriting each datagram in the firewall. Each figure before is of one run, and each after of two.

| case | before | after |
| --- | --- | --- |
| A link of 8 Mbps becomes fast: fullest second | 135.5% | at most 101% |
| The neighbour is silent for 0.7 s | 108.1% | at most 101% |
| A full head-drop queue | no gap | a gap |
| A link that never had a carrier | billed | not billed |

A second of 6,000 packets on a sound link left no gap. Real IPsec, WireGuard and cards were not tried, and the cost was not measured.
