# A `memif` of its own

## The problem

A wire server carried 12 to 13 Gbps each way on four cores, where the target is 42. DPDK's driver copies each packet twice, and bare
forwarding on it was itself too slow. The same driver [repeated frames](bugs/memif-repeats-frames.md), and hid a peer with too few queues.

## The roofline

42 Gbps each way, at 354 bytes, is 29.7 million packets a second. That leaves each of four cores 135 ns for a packet.

| work | cache lines from other cores | ns |
| --- | --- | --- |
| Copying a frame in and out | 13 on average: 6.5 read, and 6.5 written | 85 or more, if a dozen misses of 80 ns overlap |
| Lending it | 1 for its header, and half for its two slots | about 10 |
| Parsing, look-up, credit and bill | none, but three misses of its own caches | about 55 |

These are estimates. With copies the sum is over the budget, and without them it is half. A second copy, within one core, costs little beside the first.

## The choices

| option | result |
| --- | --- |
| DPDK's driver with `zero-copy=yes` | It cannot serve two ports. Once the first has connected it closes the descriptor of DPDK's memory, and the second port then offers some other file. It also keeps the bug |
| Our own rings on mbufs | Not built. A card's buffers could not be lent without showing the peer their headers |
| Our own rings and buffers | Chosen. As a client it lends the same buffers to both peers. As a server, or opposite one of DPDK's ports, it copies |
| One copy as a server, from ring to ring | Not built. A held packet must leave its ring, and the role `client` is faster still |

Each buffer holds a jumbo frame, so there are no chains and no `bsize`. Only the pages that are used take memory.

## Each change by itself

Millions of packets a second through one core of a quiet EPYC guest, with room in every cap. The two columns are two guests. The hosts copied
every byte here, and were often the limit. Runs of one build differed by a third, so only the first rows show a gain.

| build | first | second |
| --- | --- | --- |
| Bare forwarding on DPDK's driver | 4.7 | 5.8 |
| Bare forwarding on our rings, as a client | 10.3 | 10.9 |
| tidegate on our rings, as a server | 3.5 | 3.2 |
| tidegate on our rings, as a client | 9.1, 10.0, 10.5 | 9.5, 10.0, 7.3 |
| …reading every packet's terms in `fit_in_one_call()`, as before | 9.4 | 9.4 |
| …without huge pages for the buffers | 9.8 | 9.5 |
| …with buffers of 2 kB | 10.0 | 6.1 |
| …with rings of 256 slots | 10.7 | 7.5 |
| …with bursts of 128 | 10.3 | 7.6 |

The last three were not kept. On a busy Xeon, `fit_in_one_call()` fell from 23% of the thread's samples to 4%, as it now reads a cap's terms only when that cap comes up
twice. A region that has had a ceiling still reads them all. Prefetching the next slots to send took `ClientRings::send()` from 9% to 5%.
Admitting 64 packets at once, and receiving from both ports before policing either, were not timed by themselves.

The guest's cores do not all share a cache, and the host chooses where they run. A copy's cost depends on that: as a server, bare
forwarding gave 19.5 in one run and 4.1 in another. The hosts of the benchmark copy too, and gave out at 30 to 40 Gbps a core. The first two
plays of a cap of 200 Gbps were offered only 120 to 220, and missed the floor. That is why the benchmarks have `--headers-only`.

## Old and new in turn

Four cores were offered 42 Gbps each way with full caps, in turn on one quiet guest. The old ports and batch path, as a server whose hosts wrote every byte, took 13.1,
17.3 and 13.6. `2fc3c496`, as a client whose hosts wrote only headers, took 40.4, 41.5 and 39.3. A core spends about 30 ns on lending, where we expected 10, and 80 on policing,
where we expected 55. In the profiles of an earlier build, no function had over 13%.

## Other peers

| peer | result |
| --- | --- |
| VPP 24.10, as server with one queue and with two, and as client | Frames of 100 to 9,000 bytes had an exact bill. Four TCP flows got 197 to 200 Mbps of a cap of 200, each way. After a kill, the wire was ready 1.2 s after its next start |
| DPDK 22.11's client, with buffers of 1,024 bytes | One long frame and 2,999 short ones, of 1.5 MB in all, were billed exactly. Its own driver at our end billed 34.1 MB |

## No standby

A second process cannot open an AF_XDP queue that the first has: its socket is refused, and [the attempt stopped the first](bugs/second-wire-stops-the-first.md).
DPDK's driver makes its own socket, so it cannot inherit one either. A restart took 1.7 to 1.9 s. Our `memif` could hand its descriptors to a
standby, which would also need to know which buffers are lent. That was not built.
