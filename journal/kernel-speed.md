# What an attached server costs

## The problem

Policing at tcx took 2.1 to 2.3 times the CPU of plain forwarding with no cap full, and 3.5 with one. The target is 1.35. [The current figures](../docs/performance.md#attached-servers) say how far it has come.

## Measuring

The first benchmark took the difference of two sends, as veth does the router's work inside the sender's system call. That cannot time XDP or a relay.
Now threads of the kernel take the router's packets in, on their own core, and their CPU time is read exactly.

| sender | packets a second from one core |
| --- | --- |
| `sendmmsg()` on a packet socket | 0.42 million, in bursts so short that waking was a tenth of the router's time |
| A packet socket's ring | 0.22 million: veth copies the ring's pages |
| AF_XDP, copying, with timers that gather bursts | at least 0.44 million, which fills the router's core |

The machine had no hardware counters, so cache misses could not be counted. I compared one hot group with 30,000 instead.
Its kernel guards every return against speculation, so a profile is flat, at about 20 ns for each function. **Calls are what costs there,** and plain forwarding takes twice as long as on the machine that timed [the prototypes](kernel-path.md).

## Where the time goes

Nanoseconds that tcx adds to about 2,000, from profiles on a busy host at 280,000 packets a second:

| part | ns | why |
| --- | --- | --- |
| The barrier | 260 | Netfilter's hook and six calls, on average |
| The programs | 140 to 260 | Three helpers for a member's packet (the clock, and writing and clearing the note), the clock alone for one to a member, and two calls of our own. The rest is a wait for the header, which the kernel has just changed |
| The clock | 40 | |
| Waits for memory | 250 | The table's entry, then the credit. BPF has neither huge pages nor a prefetch |
| The daemon, with no packet | 300 to 400 | A tenth of a core at any rate: waking about 1,700 times a second, and collecting usage. At 6.4 million packets a second that is 16 ns |

The prototype had no barrier, no exit program and no daemon. The first two close leaks and keep bills right, so they stay.

## What each change gained

| change | before | after |
| --- | --- | --- |
| Only a packet's own flow follows it to the daemon | 4.6, 12 and 30% of packets went there with no cap full, in runs with a stall | 0.9 and 2.6% |
| The TAPs' threads also keep the kernel's clock | After 20 ms of a busy control thread, every packet went there | None does |
| The usage sweep skips counters that were never used | 46 to 52 ms a second for 32 cores, in a model of the loop | 12 to 13 ms |
| Plain frames are parsed in place | The programs had 10.4 to 11.8% of the samples | 6.7 to 9.9% |
| The control thread looks every millisecond, not every 0.4, while only the kernel has packets | The daemon took 414 to 501 ns | 263 to 439 |
| A lane's rest ends when its slice grows | 4.4% of the simulated peak was held | 3.4% |

The first three are one story. The sweep stalled the control thread once a second, the kernel handed everything over, and a busy cap then never had a moment with no packet away.
I had planned to sweep only the caps that the kernel touched. With uneven traffic each core still touches most cache lines in a second, so that would have cost a store for each packet and saved little.

All together, with the new exit programs, in three alternating runs on a busy host:

| tcx ÷ plain | before | after |
| --- | --- | --- |
| A quarter on a full cap | 1.57, 4.07 and 4.09, and in the last two a fifth to a third of the packets were lost | 1.88, 1.61 and 1.78, with at most 1% lost |
| No cap full | 1.40, 1.60 and 2.08 | 1.72, 1.34 and 1.55 |
| Small full caps | 3.65, 3.31 and 3.52, with 15 to 22% lost | 2.86, 2.78 and 3.46, with 1 to 3% lost |

So the worst runs are gone there, and a good one costs about the same: the exits took what the tuning gave. A second machine still had bad runs, in which a full cap went to the daemon. I did not trace them.

## What remains

One profile of the mixed case near `b6ab0873`, in nanoseconds for each packet. Plain forwarding took 2,240 in that run.

| part | tcx | XDP | what the samples show |
| --- | --- | --- | --- |
| The daemon | 410 | 460 | Half is the control thread. The usage sweep has 56, and no function over 55 |
| The look-up | 180 | 180 | 86% are on one instruction, which I take for the load of the table's entry |
| The credit and the deadlines | 115 | 115 | Half are on one instruction |
| The rest of the programs, the clock and the trie | 240 | 230 | |
| The barrier | 190 | none | `nft_do_chain()` has 114 |
| veth, freeing frames and waking | as in plain forwarding | about 650 | |

The target leaves tcx 780, and it takes 1,140: without the daemon's part, which does not grow with the rate, it would just fit. A tenth of the relay is about 1,050, of which the driver takes 650 before the program has run.
I found nothing to gain over 50 by itself, and changed nothing. A load cannot stand in for a prefetch, as it holds up the instructions behind it.

Three alternating runs before and after the checks of order and of lost frames showed no cost above the noise. tcx ÷ plain went from 1.86, 1.85 and 1.78 to 1.93, 1.42 and 1.61, and relay ÷ XDP from 5.96, 4.64 and 5.98 to 4.44, 8.29 and 4.62.
In the three runs under 5, and only in those, 3 to 5% of the packets went to the daemon, which doubled its part. That is the largest gain left: see [below](#packets-that-go-to-the-daemon).

## The limit

Runs in turn differ by 300 ns on a busy host. So I ran four or five routers at once on the same three cores, each with one thing taken out, whether or not that kept the caps.
They then share the noise, and equal programs agree within about 50 ns. They share the caches too, so misses cost about twice as much as for a router alone. No cap was full, and each figure is from two or three readings.

| the kernel's nanoseconds for each packet | tcx | XDP |
| --- | --- | --- |
| All that is added to plain forwarding; for XDP, all | 750 to 1,260 | 1,510 to 1,590 |
| The same with programs that decide nothing | 370 to 410 | 870 to 1,050 |
| Saved without the barrier; by leaving only its empty chain | 170 to 310; 60 to 230 | |
| Saved by a rule for each pair of devices, in place of its sets | 25 to 50 | |
| Saved by taking the group from the packet, with no look-up | 315 to 340 | 295 to 360 |
| Saved without the clock | 75 to 90 | 35 to 105 |
| Saved by billing at the entry, with no note | 0 to 90 | |
| Saved without the atomic exchange, or without reading the cap's state | 0 | 0 to 50 |
| Saved by inlining the look-up; and by one base address too | 0; 0 | 0; 25 to 65 |
| Saved by a shortest way for IPv4, inlined in the program | 20 to 65 | 40 to 70 |

So I had guessed wrong that calls are what costs: no count of instructions or calls matters. In a profile of one router, 144 of the look-up's 174 ns are on the load of the table's entry.
That is 11 MB in small pages, and BPF can neither prefetch nor work on a batch.

The target leaves tcx about 690 ns. The hooks with the barrier take 390, that load 150 and the clock 80, so 70 are left for the rest of the programs and the whole daemon. With NAT the target leaves less.
A tenth of the relay is about 900 ns, and in that profile XDP had 765 outside its programs. None of these savings was kept: the large ones each break a promise, and the small ones repeat logic.

The daemon's 430 ns were these, in one run:

| part | ns | |
| --- | --- | --- |
| The control thread: 1,000 wake-ups a second, and the usage of 25,000 caps | 223 | Looking less often would delay each report of demand |
| Storing that usage | 88 | |
| Reading the queues, checking the hooks, and the TAPs' idle turns, each every 4 ms | 63, 30 and 27 | The first two bound a leak, and the third keeps the kernel's clock |

A list in place of the tally's tree, marks of their own for losses, and visiting gates in order took the control thread from 283 to 351 ns down to 233 to 246, in three pairs of runs. Two of the earlier three had packets at the daemon.
[Skipping the gates of quiet caps](bugs/very-many-busy-groups.md) then cut the collection to a third. Sparing the store its sorting and searching showed in profiles, but not above the noise.

None of this shows in the whole benchmark, whose noise is larger: tcx ÷ plain was 1.64 before, and 1.59 to 1.68 after.

## Older kernels

All of this ran on Linux 7.3. On the first other machine, with 6.18, the verifier refused the program. Debian's 6.1 and 6.12, in an emulator with nothing but a loader, showed four causes:

| refusal | cause | remedy |
| --- | --- | --- |
| An endless loop | A loop's counter shared a word of the stack with a map's key | The key fills its word |
| Over a million steps | The buckets' retries, inlined at each use | Two more exported functions |
| A bad read of the stack, on 6.1 | A write at a variable index | Choose between two whole values |
| 544 bytes of stack, on 6.1 | It rounds each frame up to 32 | Fewer values are kept across calls. The deepest chain now has exactly the 512 allowed |

The first and the last hang on how the compiler lays the stack out, so any edit may bring them back. The test `bpf_limits` adds up the stack as 6.1 does, from the object file.
Only a real verifier shows the others. `scripts/load-on-kernel` boots one, and is not in the suite, as it needs a kernel's image.

The parsed frame has since moved from the stack to the core's memory, which took the deepest chain from 512 bytes to 448. Turning off the compiler's hoisting, common subexpressions, scheduling or partial redundancy elimination gained no byte.

## What failed, or was not worth it

- **Reading the hop count by bytes.** Samples pile up on the load of the word that the kernel has just written, so I blamed store forwarding. Three pairs of runs showed no change: the line is on its way from the sender's core.
- **TAPs in batches.** A packet that waits costs 10 to 14 µs, of which entering and leaving the system calls is about a tenth. The rest is copying, cache misses and routing it alone. I did not build it. Several threads raise the limit instead.
- **A coarse clock.** It would save 40 ns, and let credit be spent for some ticks after its deadline.
- **No barrier while the daemon runs.** A new device would forward without caps until the daemon noticed. Rules for each pair of devices would save about 50 ns, only on small routers.
- **Three functions that the compiler left out of line,** as their calls looked cold, made the kernel refuse the program's types. It still loaded, and only a profile without names showed it. A test now does.

## Packets that go to the daemon

The simulator counts what workers hold, at true rates, on 96 servers with a part of the peak's groups. The first two runs had 5.2 and 5.7%, against a target of 1%. Three kinds make that up:

| kind | remedy |
| --- | --- |
| A heavy flow arrives, overflows the default slice once, and its lane rests for 100 ms | Done for caps with room. For full caps, 20 ms gave 2.6% in place of 3.4%, and none gave 3.2%. That was one seed, and the wait protects packets between two full caps, so it stays |
| A full cap has under 25,000 packets a second on a server | None: those need the queue |
| A dense flow has 93 to 100% of its slice, so it suits neither kind of lane | Done for caps with room: see below |

A count by the state of each held packet's gate gave these parts of all packets, in runs of 4 s:

| | seed 90217 | 90218 |
| --- | --- | --- |
| In the first 250 ms, as all flows start together | 1.6% | 1.8% |
| Later, at 93 to 110% of a slice | 0.1% | 13.5% |
| Later, thin flows on full caps | 1.4% | 0 |
| Later, the 100 ms after a move | 0.5% | 0.2% |

The bar of 93% stands for the estimate's noise, which is up to 3%. A bucket is 0.6% slower than its slice, so a lane that opens by mistake loses that.

| a flow near its slice gets a lane | held on 90218 | shortfall |
| --- | --- | --- |
| Never | 15.5% | 0.104% |
| If the estimate leaves room for four lumps | 9.4% | 0.150% |
| If the meter's log of 300 ms would have left the bucket nearly empty | 6.6% | 0.144% |
| **That, unless the cap is full** | **8.2%** | **0.111%** |

With the estimate's error added to it, no such lane ever opened. On three scenarios with ten caps at 93 to 150%, the chosen rule took the shortfall from 0.78, 0.50 and 0.68% to 0.67, 0.58 and 0.66%.
There, lanes from 8,000 packets a second changed one run of three. A wait of 20 ms after a move held a fifth fewer packets, but on seed 90217 it held 4.3% for 3.7%, as a slice then came out tighter.

Thin flows on full caps keep their queue, because a lane costs rate. One cap of 160 Mbps that is offered 125% falls 0.03% short with a queue, and 0.35% in a lane. A cap of 11 Mbps would need a lane of 20 ms, and so lose 2%.

Counting every flow over 100,000 packets a second as a flood, which always has a lane, took three seeds from 4.2, 16.1 and 4.8% to 2.9, 2.4 and 3.8%.
But it lost 0.04 to 0.09% of the bytes under the cap, where there had been no loss. An attached server already does that once its TAPs are crowded, so I left it.

One stall of its traffic also sends a full cap back to the queue for 5 s. With a simulated stall of up to 5 ms each second, that cap then falls 0.29% short, where a lane that ignores stalls loses 0.53%, and one that deepens 0.75%.

I took that rule for the reason why some runs of the benchmark send their whole full cap to the daemon. So `28a68644` deepens an attached server's lane instead. On 32 quiet cores the cap still went there in two runs of three, against one without it.
And a full cap on four cores forwarded 46, 80 and 64% of its packets, against 88, 81 and 80%. So the guess was wrong, and the rule stays.
Those runs are not traced. My next guess is that the benchmark's bursts, as the daemon reads them, look too uneven for a lane of 4 ms.
