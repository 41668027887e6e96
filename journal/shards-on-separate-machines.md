# Shards on separate machines

## The questions

[A thousand servers fill one machine of 32 cores](thousand-servers.md) at half the peak, so those runs cannot tell the product's limits from the machine's. With 15 million members they would also need 200 GB.

1. With cores to spare, do 1,000 servers keep their leases and floors at the full peak, with 300,000 groups and 2,000 changes a second? If not, what runs out first?
2. Do the strict cap and saved changes hold, with shards and zones, through real partitions and power cuts? How long does the loss of a zone cost traffic, and its return?

The smallest cluster for that has 12 hosts of 8 cores for the servers, which need about 50 cores and their tunnels perhaps 20. Each allocator has a host of 8 cores, and so has the lab.

## The machines

They were virtual, joined by tunnels with an MTU of 1,500 and a round trip of about 2 ms. A tunnel began to drop at about 65,000 packets a second each way. At times a hypervisor took up to half of a host's cores. Every figure below is one run.

## 1,000 servers at peak

4 Gbps for 20 s, 300,000 groups with 600,000 members, and a move every 3 s. Fifteen million members were not tried, as this much already missed.

| state | seed | shortfall | smooth delay, p99 | |
| --- | --- | --- | --- | --- |
| Release 0.3.0 | 880101 | | | Never began. Two minutes after the import, servers still had no lease |
| `2839753e` | 880101 | **82%** | | Invalid: the taps lost 0.65% |
| The same, held to one slice thread on each allocator | 880101 | 2.9% | 221 ms | Invalid: 0.12% |
| The same, held to two | 880101 | 3.1% | 172 ms | |
| Threads heed congestion (`401b9354`, nearly) | 880102 | 10.3% | 279 ms | Invalid: 0.18%. One allocator lost its shards in the first second |
| `401b9354` | 880102 | **3.5%** | 127 ms | No shard changed hands |
| The same, with 2,000 writes a second offered | 880102 | 47% | 287 ms | Invalid: 2%. Only 1,068 a second were taken |
| And the feed in fewer rounds | 880103 | **13.6%** | 262 ms | Invalid: 3%, as one host was starved. All 2,007 a second were taken |

The strict cap held in every run, and the floor in none. The row with 47% could not prove the cap, as its clocks agreed only within 5.6 ms. **The targets of 0.25% and 10 ms are missed.**

### What ran out: the allocators' packets a second

Each slice thread trades its own datagrams with every server. On loopback that only costs CPU. Here it fed on itself:

1. The first burst of traffic filled one thread for 20 ms, and the shards went to all eight.
2. Datagrams rose from 40,000 a second to over 100,000 each way, and the tunnel dropped up to 32,000.
3. Heartbeats and the owners' renewals crossed the same tunnel. Leases lapsed, and shards changed hands several times a second.
4. Each new owner greeted 1,000 servers, which kept its threads looking full.

The threads were mostly at a quarter to a half of a core. The region recovered by itself within half a minute of the traffic's end.

| option | |
| --- | --- |
| Fewer threads for larger rosters | A fast network would lose capacity that it has. Not built |
| A frame gap that grows with the threads | 280 ms for eight. Not built |
| A higher cost for each datagram in the threads' sums | The 7 µs of loopback is about 15 here, and something else on the next machine. Not built |
| Halve the threads on loss | A repeat comes after 100 ms, and an owner is unseated after 75. Not built |
| **Take late datagrams at idle threads for congestion** | Shipped. The queue shows before it drops. A path that only jitters costs some headroom, and lasting work still spreads |
| One datagram for all of an allocator's threads | The real cure, as threads would then cost no packets. [Built later](joint-datagrams.md) |

With that came doubling, in place of the jump to all threads. It costs a true surge 40 ms. The two were not measured apart.

### What is left

- One thread is 65 to 100% busy with 30,000 datagrams each way, and a third of that is the kernel. Its profile is flat. A second thread takes each only to 70%, and the tunnel to its limit.
- Steady seconds lose 1 to 2.5%, and the first one 9 to 60%, when all traffic starts at once.
- An allocator that loses its shards for a bad moment gets none back for 20 to 30 s, while the others are overloaded. By the code, an offer waits until no pool is in debt, which under such traffic never comes. An owner that is overloaded should not wait.
- A move from 939 servers to 41 takes about 2 s to recover. The simulator gives 57 ms with 1 ms of jitter, and 741 ms with 5.
- On a host that had lost half its cores, 84 servers fell behind during the import and had not recovered after four minutes. They held 23,000 TCP connections and sent twenty times their usual packets. A restart mended them. [The causes](full-links.md) have since been removed.
- At the end of an import, a host's 84 servers build their tables at once on 8 cores, and lose their leases for 3 s.

## 10,000 full caps

On 96 servers, at `401b9354`: a shortfall of **67%**, with the strict cap held. The allocators' tunnels dropped 21,000 packets a second at the start, and no thread passed 0.52 of a core. Their work needs several threads, so the rule above cannot gather them. Whether bytes or packets filled the tunnels was not traced.

## Faults

| region | faults | result |
| --- | --- | --- |
| 1,000 servers at 1 Gbps, seed 880301 | A zone is cut off for 10 s. Later an allocator loses power | The worst second fell short by 13.4%, and the zone's return by 3.2%. The strict cap is proved. The floor was missed 22 times, down to 43%, and also with no fault in force |
| 96 servers at 1 Gbps, seed 880302 | A zone is cut off; one is not heard; two cannot reach each other | Worst seconds of 22%, 7% and 1.2%. The strict cap is proved |
| 96 servers, seed 880303, with 200 writes a second | All allocators lose power, twice; each one alone; a zone is cut off and then another allocator loses power; all three zones are apart | **Every promise held.** The emptiest second had 93%. Of 12,322 acknowledged writes to 256 groups, every replica had the last, and no read was stale |

All three had three zones and `tolerated_dead: zone`. No server's host lost power, as its tap would have lost the packets' record.

In the second run the allocators did not start again after their power cut, so the rest of it broke the floor, and one packet waited for 326 ms. Their logs were not kept. The region's files had been copied a minute before with no sync; with a sync, the third run had no such trouble.

## With one datagram for all threads

The questions for the same 16 machines, as loopback has no limit on packets and one machine cannot carry 1,000 servers at peak:

1. Now that threads cost no packets, do 1,000 servers and 10,000 full caps keep their floors? What runs out next?
2. Does the full region work, with 15 million members and 2,000 writes a second?
3. Does the frame gap's back-off keep the tunnels under their limit, also through the loss of a zone and a pause of all allocators?

And one that takes 34 hosts, as one machine carries a twentieth of the packets:

4. What do shards do for the reference region at its true 4 Tbps? It has only been [rehearsed](rehearsal.md) with one owner.

### 1,000 servers

Three sets of machines were used, and they differed more than the commits did. A hypervisor took 0 to 55% of a host's cores, and an idle host could oversleep by 40 ms.
An allocator on such a host stalls, so the others take its shards and keep them. Each row is one run at 4 Gbps with 300,000 groups.

| machines | commit | members; writes a second | allocators with shards | seed | shortfall | smooth delay, p99 | emptiest second | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first set | `e6330288` | 600,000; none | 3 | 881101 | 0.77% | 72 ms | 69% | Invalid: the taps lost 0.19% |
| | | 15 million; 2,008 | 3 | 881102 | 1.23% | 127 ms | 53% | Invalid: 2.3% |
| second set | `8528e655` | 600,000; none | 3 | 881103 | 1.77% | 109 ms | 43% | Invalid: 0.18%. One packet was overdue |
| | `88a9a8bc`, before the back-off | | 2 | | 1.50% | 78 ms | 39% | |
| | `8528e655` | | 2 | | **1.08%** | 76 ms | 48% | |
| third set, with 30 hosts for the servers | `5d0cd46a` | 15 million; 1,920 | 2 | 881104 | **2.1%**, and 1.2% once the writes ended | 143 ms, with the faults below | 40% | |

The strict cap was proved in all, and no acknowledged write was lost. **The targets of 0.25%, 10 ms and 95% are still missed,** but the shortfall was 3.5% without writes and 14% with them.
No slice thread was seen above half a core. With the writes, the leader's main thread took 0.6. An import of 15 million members took about two minutes, a server then held 183 MB, and an allocator 875.

What runs out is still the allocators' packets. Each sends 45,000 to 79,000 a second, so the frame gap stays near its longest, and a token takes tens of milliseconds.
In the first row, 89% of the loss was in caps that were over their limit, and those under half of it lost 0.004%. The worst were small full caps spread over hundreds of servers.
A move from 939 servers to 41 still has dips for over 2 s. More allocators, or a faster network, were not tried.

The first two runs were invalid partly through the lab's own fault. It gave each host one sender for 45,000 packets a second, but a packet that must wake its server costs about twice as much.
It now counts wakings too.

### 10,000 full caps

| commit | hosts for the servers | allocators with shards | shortfall | in the last five seconds | emptiest second | overdue packets | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e6330288` | 12 | 1 | 5.4% | 1.3 to 2.3% | 34% | 139 | Invalid: 0.23% |
| | 12 | 3 | 3.5% | 1.5 to 6.0% | 29% | 44 | |
| `8528e655` | 12 | 2 | 3.9% | 1.6 to 3.3% | 43% | 643 | Invalid: 0.40% |
| `5d0cd46a` | 12 | 3 | 5.0% | 2.3 to 4.2% | 34% | 833 | Invalid: 0.59% |
| | 30 | not recorded | **3.3%** | 2.1 to 2.4% | 8% | 15,831 | |

It had been 67%. An allocator now trades about 30,000 datagrams a second each way, and one alone carried all 10,000 caps with its eight threads at 0.6 of a core.
So the allocators have room. The hosts' stalls are the likely rest: senders of a raised priority ran 36 to 54 ms late at p99, and a small full cap loses whatever time its server or its owner stands still.
That was not shown apart, as no steady machines were to be had.

### Faults, on `5d0cd46a`

| region | faults | result |
| --- | --- | --- |
| 96 servers at 1 Gbps, seed 881301, 200 writes a second | A zone is cut off; all allocators lose power; one does; all three zones are apart; a zone is not heard | **Every promise held,** and the emptiest second had 95.3%. None of 12,128 acknowledged writes was lost, and no read was stale. The worst second fell short by 8.0% as the zone was cut off, 18% as one went unheard, and 31% as the three met again |
| The last run of 1,000 above | A zone is cut off for 5 s | The worst second fell short by **40%**. The only majority left included the allocator that had lost 55% of its cores. It answered late, and 415 healthy servers lost their leases for a moment. On the zone's return, all its servers were ready within 1.2 s, and no other lost a lease |
| | All allocators pause for 0.5 s | One second fell short by 21%, and the next by 4%. Every server had a lease again within 0.7 s |

### The true 4 Tbps

`lab rehearse --workers 3 --seed 881401`, with the 96 servers on 30 hosts, was **invalid**: 1.15% of its 18 billion packets were made too late. The servers took 144 cores, and the hypervisors took up to a quarter of some hosts, which left them full.
Thirty hosts were too few, where the earlier run had 40. The strict cap was proved, and no packet was held too long, where 27,000 had been. The shortfall was 3.3%, and the emptiest second 77%.

On one steady machine, with 12 servers at 200 Gbps and seed 771003, `ece0142d` fell short by 0.40% and release 0.3.0 by 0.56%. Both kept every promise.
