# Inside the packet path, and its speed case by case

[The manual](../docs/developers/packet-path.md) says what a server does with a packet, and [performance](../docs/performance.md#the-packet-path) sums up these figures.

## The address table

Groups never overlap, so any match is the only match. Each member is kept in one of two forms.

| Form | Used for | A look-up reads | Memory |
| --- | --- | --- | --- |
| Array | An IPv4 /16 that has reached 12,288 members | One entry | 171 KiB for the /16 |
| Cuckoo hash table | Everything else | Two cache lines for each level in use nearby. A single IPv6 address reads the second only if the first lacks it | 9-12 bytes an IPv4 entry, 26-33 an IPv6 entry |

A prefix is hashed as one to eight blocks whose length is a multiple of four, so a /26 is four /28s. Each such length
is a *level*. A small filter lists the levels in use in each IPv4 /16 and IPv6 /32. Most addresses of the Internet
have none, and cost no probe. `classify()` starts all the reads of a batch before it uses any, so a batch waits for memory once, or twice for IPv6.

A hash table is resized about 14 keys an update, and frees the old
memory as it goes. Moving a /16 to an array happens at most once in 4,096 insertions. Large tables ask for
transparent huge pages, and work without them.

During a large import a server holds [a second table](../docs/developers/changes.md#imports-and-restores).

### Look-ups during updates

One thread updates the table, and any number may look up meanwhile. They take no lock, and go on even if that thread stops in the middle of an update.

| While | A look-up finds |
| --- | --- |
| an address moves to another group, also as part of another prefix | Its old group or its new one, never none |
| other members come and go, or the table is resized | Its group |
| an import or a snapshot replaces the table | The old table or the new one, for its whole batch |

Each hash table logs which of its 256 shards it writes, and a batch looks up again, one at a time, the addresses in those. While members move between groups or into an array, it does so for all.

Each reading thread has a `Quiescence::Reader` (`src/protocol/packet/quiescence.h`). It calls `quiescent()` before each batch, and `offline()` before it sleeps.
Old memory is freed once every reader has done either, so a stalled reader delays only that. `packet_races_test` runs readers and a writer under the thread sanitizer.

## Reading the socket

Being woken costs several times as much as forwarding a packet, so `ReadPacer` moderates wake-ups as a network card does interrupts.

| A socket | Is read |
| --- | --- |
| With under 2,000 arrivals a second (a train is one) | As each arrives |
| Busier, until most reads find nothing | Every 500 µs, or as often as 16 packets arrive if that is sooner |
| Of a thread that has to wait for a core | At ten times the mean wait, and at least every 3 ms. The other figures stretch in proportion. |
| That filled a read of 64 | Again at once |

While a socket is read by the clock, held packets and timers wait for the next read too. Control messages do not. A packet is policed as of
when it is read. A batch leaves through up to 64 sockets for each next hop, so that flows keep different source ports. That takes a system call for each socket in use,
so a backlog is read on until those have 64 packets each, or there are 512. A flow whose outer source port changes within a batch stays in order, at the cost of a system call for each change.
Packets of one socket, length and traffic class that follow each other leave as one segmented message. If the kernel refuses that, they go singly for a second.

## Workers

A *worker* polices one core's packets. The *control thread* has the leases, the slices and the `Policer`. With one thread, and in the simulator, the two take turns through the same code.

A cap with a *lane* has lent its share to a leaky bucket that all workers share (`src/protocol/enforce/bucket.h`). Each draws a little private credit from it, so most packets
touch nothing shared. `src/protocol/datapath/lanes.h` decides which caps have one.

| A cap | Has | A packet that does not fit |
| --- | --- | --- |
| With room, on a slice of 32 Mbps or more | A bucket of 6 to 16 ms | Closes the lane, and goes to the control thread |
| Full, with 25,000 packets a second here and a slice of 54 Mbps or more that is this server's whole part | A bucket of 2 to 4 ms, and no queue | Is dropped or marked by the worker, [excess packets](../docs/developers/slices.md#a-full-cap) first |
| With 2 million packets a second here, or 25,000 while the control thread lags | One of those two. The second is deepened, to 16 ms at most, to hold three jumbo packets | Is dropped by the worker, as is one longer than the whole bucket |
| Any other | No lane | Every packet is held, and goes through a ring to the control thread's `Policer` |

A bucket of depth D drains at 1 ÷ (1 + D ÷ 1 s) of its share, so no second passes the share. A full cap therefore loses 0.2% in its lanes.
A lane that both drops and idles, because of trains or a worker's stalls, gets its queue back or three times the depth.

| When | Then |
| --- | --- |
| A worker stalls in a batch | What it has drawn stays in the bucket until it has left, so the others get less and the second no more. Past its deadline the batch is dropped, but `tidegate server` still sends the packets that no cap pays for |
| A slice is cut | Workers give up their credit before their next batch. The server confirms the cut once every earlier batch has left, or is past its deadline |
| The control thread stalls | Lanes go on until 16 ms before the lease that covers them ends. Held packets wait |
| A packet is held | Later ones between the same two groups wait behind it on that worker. At a full lane they are dropped |
| The control thread is behind | A worker drops what its 32,768 tickets cannot hold, from the longest lines first |

The control thread carries a few million packets a second. That is the limit for caps without a lane, all workers together.
`worker_races_test` runs workers, cuts and table changes under the thread sanitizer.

With [`threads`](../docs/region-file.md) above 1, `tidegate server` runs a worker on each, with its own socket on the data port, and a further
control thread. The kernel picks a socket by the outer source address and port, so a flow stays in order. Its work is about 30 times the worker's.

## Speed

    ninja -C build packet_path_bench workers_bench
    build/bin/packet_path_bench
    build/bin/workers_bench 1 8 16

Nanoseconds of CPU time for a packet, from parsed header to verdict, on one core. The machine was an AMD EPYC virtual machine with 32 cores.
Each is the median of three runs on an idle machine, four cases at a time, so they competed for cache. The IPv6 and prefix rows ran one commit earlier, which differs only for arrays.

| Case | Look-up | Police | DPDK's total | DPDK ÷ tidegate (worst) | The same at `c7645f6` |
| --- | ---: | ---: | ---: | ---: | ---: |
| IPv4, uniform | 13.3 | 12.7 | 87.7 | 3.6 (3.0) | 3.1 |
| IPv4, skewed | 12.0 | 12.8 | 80.2 | 3.2 (3.1) | 3.1 |
| IPv4, both ends are members | 16.8 | 18.7 | 91.2 | 2.7 (2.3) | 2.4 |
| IPv4, overloaded | 11.8 | 21.2 | 80.3 | 2.4 (2.3) | 2.0 |
| IPv4, 64-byte flood | 12.8 | 24.9 | 72.4 | **1.9** (1.9) | 1.7 |
| IPv4, scattered | 39.1 | 14.0 | 80.0 | **1.5** (1.4) | 1.5 |
| IPv4, 15 million members | 15.3 | 13.8 | 100.6 | 3.5 (3.3) | 3.3 |
| Prefixes, uniform | 41.6 | 15.1 | 149.6 | 2.6 (2.6) | 2.9 |
| Prefixes, skewed | 34.2 | 16.5 | 132.6 | 2.7 (2.6) | 2.9 |
| IPv4 and IPv6 mixed | 25.1 | 12.1 | 88.9 | 2.4 (2.3) | 2.3 |
| IPv6, uniform | 24.3 | 12.1 | 79.6 | 2.2 (2.1) | 1.7 |
| IPv6, skewed | 22.5 | 12.4 | 79.0 | 2.1 (2.1) | 2.4 |
| IPv6, both ends are members | 35.9 | 17.2 | 83.5 | **1.6** (1.6) | 1.2 |
| IPv6, 64-byte flood | 22.0 | 22.4 | 72.8 | **1.6** (1.6) | 1.5 |
| IPv6, 15 million members | 28.4 | 12.8 | 121.2 | 3.0 (2.8) | 2.3 |
| IPv6, while tidegate's table changes without a pause, and DPDK's does not | 35.5 | 12.7 | 77.5 | **1.6** (1.5) | 0.7 |

The target is twice DPDK's speed. IPv6 members are always hashed. Scattered members lie all over the IPv4 space, where neither the arrays nor the filter
help, so both addresses are hashed. In the overloaded case a quarter of the packets belong to groups at 1.5 times their caps.
In a flood, half of them go to one address, at ten times its cap. A packet of a full cap costs more, because it is given a priority.

### Method

- There are 1.5 million members in 30,000 groups, with caps of 10 to 400 Gbps. IPv4 members lie at random in one /10,
  and IPv6 members in one /32. The prefix cases have 80% single addresses, 18% /28s and 2% /26s in one /8.
- One end of each packet is a member, in either direction, and the other is a random address. Both are looked up.
  Groups are drawn evenly, or by Zipf's law when skewed.
- Batches hold 32 packets of mixed sizes. The meters run on a made-up clock, at 20 million packets a second. The
  contenders take turns over the same 21 million packets, and must find the same groups. The cost of reading the clock is subtracted.
- A real owner grants the slices, in a region of 96 servers of which the others are idle. Timing starts after 1.3 s of traffic.
- Policing includes the lease check, draws of credit, demand reports and the sampling of top talkers. The control thread's work is not in the total.
- DPDK 22.11 (`libdpdk-dev`, optional) gets bulk look-ups with CRC hashing, a table for each prefix length, and a
  prefetched single-rate meter for each group and direction. It runs without huge pages. `--small-pages` denies them
  to tidegate too, which adds 3 ns to IPv4 and 7 ns to IPv6 on a Xeon.

## Why a packet takes 24 µs at peak

The target is 10. Eight servers on three cores, each with the reference region's 6,300 packets a second, took 23 and 24 µs (seeds 4401 and 4403).

| part | of the time |
| --- | --- |
| The kernel: sending, with loopback's delivery to the next hop | 25% |
| Receiving packets, messages and transmit stamps | 9% |
| Sleeping and waking | 8% |
| The rest of the kernel | 6% |
| The policer; the clock; the heap; protobuf | 3 to 4% each |
| Several hundred other functions, none over 1% | 39% |

So the kernel alone takes 12 µs. Packets come a few at a time and are spread over 64 outlets, so few share a system call. Each change below ran beside the unchanged build on the same cores, where two equal builds agreed within 2%.

| tried | saved | |
| --- | --- | --- |
| Huge pages for the heap | 2, 2 and 16% | Not adopted |
| Reading a busy socket every 1 ms, not 0.5 | 0 and 2% | On such busy cores the gap has already grown |
| Tracing no departures | 7 and 8% | Bills and caps [need that](kernel-queues.md) |
