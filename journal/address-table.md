# The address table

## The problem

Each packet needs two look-ups among 1.5 million members, some of them prefixes. A whole server has 64 MB, an update
must not stall packets, and the look-up and the policer together should take half the time of DPDK's `rte_hash` and
`rte_meter`. Those take about 68 ns, which leaves 34.

## Options

Look-up time for a packet in `packet_path_bench`, on a busy 32-core Xeon. Only figures within one block were taken
side by side; between runs the same build moved by up to a third.

| Design | IPv4, uniform | Prefixes, uniform | Verdict |
| --- | ---: | ---: | --- |
| *Throwaway variants of bda1efd* | | | |
| Cuckoo table of cache-line buckets, filter, prefetch, huge pages | 14.2 ns | 17.0 ns | Kept |
| The same on small pages | 18.7 | 22.6 | |
| The same without prefetching | 21.1 | 25.9 | |
| The same without the filter | 24.3 | 36.9 | |
| An array for every /16 in use | 7.2 | 8.6 | 256 KB for each /16, however empty: 64 MB for a thinly used /8 |
| *bdc7d8a* | | | |
| Abseil's map with prefetch, one for each prefix length | 44.2 | 91.3 | Also rehashes all at once |
| `rte_hash`, bulk | 55.6 | 109.7 | |
| **Arrays for full /16s, the cuckoo table for the rest** | 10.7 | 21.5 | Shipped |

Two more were rejected on paper. DIR-24-8 needs 64 MB for its first level at four bytes an entry. Linear probing
needs a low load for misses to end in one cache line, and 1.5 million IPv6 keys at half load take 64 MB.

The cuckoo table alone gave 18.0 ns beside a policer of 21.3, which is 1.7 times DPDK's speed (39fe561). The arrays
took that to 2.1-2.4 (464f5c5). Their entries have three bytes, so that a /16 is no larger as an array than hashed
from about 20,000 members; it moves at 12,288, before the hash table has grown to hold them all.

## What went wrong

- **The first rival was too slow.** `rte_hash` compares four-byte keys by calling `memcmp`. With that, DPDK's total
  measured 88.6 ns. With a comparison function of its own it measured 66-69, and that is the figure used.
- **The policer cost more than the look-up.** At 40 ns it hid any gain in the table. Nearly all of it was the renewal
  of credit: 60,000 quiet caps, ten times a second, each touching a cold gate. A credit life of 280 ms instead of 100
  gave 15 ns; 250 ms shipped. Prefetching credits seemed to save 7 ns in one noisy run, but three alternating runs
  later showed about 1. Prefetching gates showed nothing.
- **Other prefetch hints.** Into the second-level cache made no difference that the noise did not hide. The
  non-temporal hint was worse: 27.7 ns against 18.8.
- **Incremental growth was not incremental enough.** Moving 54 keys for each insertion finishes a resize within one or
  two import steps. Under load that stalled servers for 40-60 ms, and the emptiest second fell to 64-76% of the cap in
  six runs of six. With 14 keys an insertion and steps of 20 KB, 13 ms apart, stalls were at most 16 ms and the floor
  95-97% while servers got their CPU; at a load of 90 it was 86-93% (bdc7d8a).
- **Filling the first bucket first** causes evictions. Choosing the emptier bucket cut a server's load of 1.5 million
  members from 314 to 221 ms (038311b).

## IPv6 and scattered addresses

These two stayed at 1.8 and 1.5 times DPDK's speed. The rows are look-up times in a throwaway loop over the benchmark's packets,
which reads about 3 ns lower than the benchmark. They start from ae73a8f.

| Design | Scattered | IPv6 | Verdict |
| --- | ---: | ---: | --- |
| Start all of a batch's reads, then compare | 21.2 ns | 17.1-18.8 ns | |
| Compare 12 to 24 probes behind the reads | 18.5 | 17.5-21.2 | |
| **The same at 16, with a pass for each table, and IPv6 keys compared in vector lanes** | 17.4 | 15.0-17.4 | Shipped (d92d86e) |
| That, with the pending look-ups as a set of bits instead of a list | 21.2 | 17.0-17.7 | More instructions |
| That, prefetching into the second-level cache | 19.3 | 15.4 | |
| That, compiled for AVX2 | 17.5 | 15.3-16.4 | No gain |
| That, with seven keys in eight having both buckets in one kilobyte | 18.5 | 22.1 | Buckets of three overflow, and the table grew from 39 to 74 MB |
| Read one bucket only, and give wrong answers | 14.6 | 13.3 | A bound on any design that prefers the first bucket. A second round would take part of that gain; not built |

The rest came from the policer. Renewing a quiet cap's credit missed the cache once for its gate and again for the meter's log. With the
first eight entries of the log inside the gate, policing fell from 18.7 to 15.9 ns. Sparing gates with live credit from the sweep, and
skipping the demand estimate of a quiet cap, each gained under 0.5 ns and were dropped.

## One wait for memory a batch

On an EPYC, IPv6 and scattered IPv4 were at 1.2 to 1.6 times DPDK's speed. The guess was that they read too many cache lines. It was wrong: the lead of 16 probes,
which had helped on the Xeon, made a batch wait for memory two to four times over. These are throwaway loops with each design's reads and arithmetic, but
no real contents, so the losers have no commit. Nanoseconds a packet, the median of nine, side by side on a busy host:

| Design | Scattered | IPv6 |
| --- | ---: | ---: |
| The table as it was | 40.1 | 24.4 |
| Two lines a probe, 16 probes ahead | 35.1 | 22.1 |
| The same, 32 ahead | 26.3 | 16.8 |
| **The same, all at once** | 21.4 | 16.8 |
| Two adjacent lines | 20.9 | 16.3 |
| One line, chosen by a byte from a 256 KB table, as in perfect hashing | 20.6 | 15.5 |
| One line, and a second round for the keys that overflowed it | 21.5 | 19.4 |
| A 1 MB filter first, which spares non-members the probe | 24.7 | 19.3 |
| One line and wrong answers: a bound | 18.1 | 14.8 |
| Two lines of a table that fits the cache | 13.9 | 7.6 |

No one-line design gains more than about a nanosecond, so the table stays. AVX2, a hash of one multiplication, and a bit set in place of the list gained under 1 ns
each. Hashing in the filter's loop gained up to 2 ns on scattered members, but reads two lines for every non-member in all other layouts. Comparing IPv4 slots as atomic
64-bit words took 35.9 ns against 19.8.

In the benchmark, side by side, look-ups went from 30.0 to 18.2 ns for scattered IPv4, from 23.1 to 18.1 for IPv6, and from 13.3 to 12.2 for dense IPv4 (670bef2). The Xeon was not measured again.

## Readers beside a writer

| Option | Verdict |
| --- | --- |
| Two copies, switched | 80 MB for IPv6, in a server of 64 |
| A sequence lock | Readers would wait for a writer that is descheduled inside it |
| Atomic reads throughout | No vector compares: the 35.9 ns above |
| **The fast passes under a sequence count, and on a clash a second look-up with atomic reads** | Shipped. Nothing on a quiet table; 79 ns while updates come without a pause |

The second look-up must be right wherever the writer stops. So an eviction finds its whole chain first and moves the last key first, a shard is copied before it is
switched, and array entries share an atomic word. A count for each shard sends a reader round again when a slot was vacated under it.

A move is an erasure and an insertion, perhaps of different prefixes. Inserting first would need every erasure to spare what was just added. Instead the leaving members are listed beside the
table until the edit ends. liburcu was passed over because it registers threads process-wide, which a library should not ask of its host.

Eight rules were taken out in turn, and `SharedTable.*` failed in four runs of four for seven of them. It noticed the loss of the second count in `vacate()` in two of four.
Loading 1.5 million members into a planned table takes about a quarter longer: 70 ms against 55.
