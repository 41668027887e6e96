# A region on a full machine

## The problem

When servers and allocators share a machine that runs short of CPU, a region does not slow down: it collapses. 0.5.0
did so sooner than 0.4.0, and nobody saw it, as no check ran near the limit.

The first round mended four causes of that regression. [The second](#the-second-round) went after the cliff itself.

## Method

All figures are shortfall, from single runs of the lab with both releases in turn. *Large* is 32 cores that ran nothing
else. *Small* is two cores of a busy machine, whose speed varied by a sixth, so only large differences count there.
Causes were switched off one by one in one build. `scripts/lib/heavy_loads.py` has the last three workloads.

| workload | on 32 cores |
| --- | --- |
| move | `lab generate --servers 700 --groups 15000 --members 75000 --rate 2200Mbps --case move --seconds 10`, seeds 720200 to 720202 |
| fleet | 512 servers and 425,000 packets a second at a load of 1.3, with 100 changes in half a second |
| small caps | 96 servers, 96,000 groups, 1,075 full caps and 930,000 packets a second at a load of 1.2. A load of 0.7 fills the machine |
| flood | 64 servers, and 2.2 million small packets a second at 384 caps, at a load of 1.3 |

## The regression had four causes

| cause | measure, on 32 cores | 0.4.0 | 0.5.0 | mended |
| --- | --- | --- | --- | --- |
| [Each change locked `/dev/shm`](bugs/changes-lock-shared-memory.md) | fleet: leases lost | 1, 8, 4, 1 | 369 | 24; and 0, 2, 0 with the longer rests |
| [Each part of an import was written to each disk](bugs/changes-lock-shared-memory.md#an-imports-parts) | move: seconds to start | 4 to 5 | 7 to 9 | 4 to 6 |
| [Slice threads waited behind 700 servers](bugs/slice-threads-wait-behind-a-large-fleet.md) | move | 1.0 to 1.5% | 3.7, 5.4% | 1.3, 0.9% |
| [Packets grew too old in the socket](bugs/old-packets-fill-a-late-relay.md) | small caps at 2, on two cores: packets forwarded a second | 48,000, up to 0.6 s late | 21,000 to 42,000 | 44,000 to 51,000 |

The first two were mended together, so their gains were not measured apart. The third's figure is from a switch that set
the same priority. With the rule that sets it by the roster's size, the move lost **2.9%** on a quiet host, two thirds of
it in the first second, and 2.0 and 7.7% while the host took 1 and 4% of the CPU. The fleet then lost 3.1, 4.0 and 5.1%,
where 0.4.0 lost 1.1 to 2.3% on a quiet host.

0.5.0 also asked every server for its rates more often, which doubled the CPU of the servers' monitor threads, to 3% of
two cores. And each node looked up all its peers twice a second. Neither showed in the shortfall.

## What each further change gains

| change | workload | without | with |
| --- | --- | --- | --- |
| Rests of up to 20 ms for busy servers too, once the mean wait for a core passes 1 ms | fleet | 5.3%, 24 leases | 3.2%, 2 leases |
| | move | 5.4, 3.7, **5.0%** | 2.3, 3.2, **5.8%** |
| | 60 servers and 280 Mbps on two cores | 56, 51, 67, **67%** | 8, 21, 33, **74%** |
| A late thread reads 64 packets at a time, not 512 | small caps at 2.2: packets a second | 291,000 | 538,000; in its final form 421,000 and 411,000 |
| | small caps at 1.2 | 10.0% | 8.2%; in its final form 11.0%, on a busier host |
| | fleet, while the host took 3% of the CPU | **3.1**, 5.2, 4.0% | **3.4**, 2.7, 3.7% |
| A short socket, and full caps shed first | small caps at 2.2: packets a second | **360,000**; with short reads 261,000 and 403,000 | **291,000**; with short reads 421,000 and 411,000 |
| | flood; its groups with room | 18.2%; 14.7% | 16.2%; 11.9% |

The first form of the shedding took the loss of groups with room, under a flood on two cores, from 17% to 0.06%.

`scripts/bench guard` took 212 s on 32 cores, with seed 8200. That was before the short reads and the priority.

| of the load that fills the machine | 50% | 100% | 150% |
| --- | --- | --- | --- |
| fleet: 0.4.0 / now | 0.7 / 0.3% | **1.1 / 2.1%** | 18.9 / 12.9%, and 270 / 17 leases lost |
| small caps: 0.4.0 / now | 0.2 / 0.2% | 0.4 / 0.5% | 39 / 7.2% |

## What failed

- **Reading everything, and dropping whatever is old.** A packet of 1,500 bytes that has lain for 200 ms costs 4 to 5 µs
  to read, and about 11 to forward. So at twice the load, 23,000 packets a second were left of 39,000. Only the kernel
  drops for nothing.
- **Remembering which caps were full,** since one that is shed no longer looks so. Caps were often never seen full at
  all. Telling the owner of the shed packets' demand did not help.
- **Releasing eight queues at a time,** so that one old token costs fewer packets their deadline. Those losses fell from
  5.9 to 1.8% of all packets, but the smaller batches cost more than that saved, in two comparisons of three.
- **Passing over tokens that end within three batches' time.** The batches that miss are those that lose their core.
- **Rests without a bound on their packets.** Busy servers then fell behind: 2% became 23%.
- **All slice threads at niceness -10.** It cures the large fleet, but small caps then lose 24% in place of 10.
- **Rounds three times as far apart at the allocators,** a shorter time slice, and `SCHED_BATCH` gained nothing sure.

## Wrong guesses

- That a small region would show the regression. It showed the monitors' CPU, which was no cause. With two cores an
  allocator has only the slice thread that is raised, and a lock among 44 servers hardly hurts.
- That the first second's loss was left over from the start. It stayed when the traffic began 3 s later.
- That the ending of leases for late answers, the detours, or the stall timers of slice threads fed the collapse.

## The second round

### Where the packets went

Counters at each place that drops a packet, in thousands a second, on 32 cores. These runs already had a deadline for
each token, and the first form of the filter.

| workload and load | offered | read | wanted a token | got an answer in time | held until too old | refused as too far | allocators' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| small caps, 1.2 | 954 | 905 | 760 | 539 | 181 | 0 | 4.1 |
| small caps, 2.4 | 1,893 | 1,301 | 1,120 | 201 | 888 | 0 | 2.8 |
| fleet, 2.6 | 840 | 685 | 417 | 321 | 142 | 8 | 4.2 |
| fleet, 4 | 1,275 | 748 | 318 | 253 | 137 | 131 | 7.0 |
| move | 320 | 316 | 177 | 178 | 5, all in the first 1.3 s | 0 | 3.5 |

So **the cliff was at the owners.** Each slice thread got the time of one server, which was too little for their asks. The
servers spent the rest of the machine on packets that then got no answer. The flood's untraced loss and the move's first
second had the same cause.

A second cause hid behind it. At twice the load, a socket drops half of every cap's packets, so **no owner finds a cap
full**, and nothing is shed first: 400 packets a second of 104,000, on three cores.

### What each change gains

Single runs on 32 cores, with seed 720200 and each change switched within one build.

| change | workload | without | with |
| --- | --- | --- | --- |
| Slice threads at niceness -5; at -10 | small caps at 1.2: shortfall | 26% | 14%; 18% |
| | small caps at 2.4: thousands forwarded a second | 416 | 538; 629 |
| | flood at 1.3: shortfall, and that of groups with room | 13% and 9.5% | 2.7% and 2.0%, at -5 |
| | move, at -5 and at -10, in two sittings | 4.4% | 1.1% |
| | fleet at 2.6, likewise | 46% | 43% |
| A deadline for each token | small caps at 1.2: thousands that miss it, a second | 69 | 9 to 12 |
| The filter | small caps at 2.4 and -5: Mbps; loss with room | 5,733; 71% | 5,752; 33% |
| | small caps at 1.2 and -5, with the shedding by lateness below: shortfall; with room | **7.3%**; 5.3% | **14%**; 5.2% |
| | flood at 2.6, on three cores: loss with room | 8.5% | 0.6% |

The filter is a classic BPF program, as a relay has no privileges. Its rules follow a budget: what the thread read while
it was behind, less a part for its backlog. It trades bytes for order. A packet of a group with room is mostly short and
needs a token, so sparing it costs several of a full cap's.

Two things in it were wrong at first. A backlog was weighed by rules that it had not come through, so a few sources
seemed to have all the traffic, and the rules swung. And the forwarding thread set the filter itself, which took 1 to 4 ms
on a full machine.

### What failed

- **Shedding when packets are late, or holds run out,** while the thread waits for a core half of the time (`eb770be7`,
  `1ea56664`). It was meant to free the machine for the owners, and for servers that can still empty their sockets. Small
  caps at 2.4 forwarded 538,000 packets a second with it, and 755,000 without. The fleet lost 43% with it and 45% without,
  though 64 leases in place of 327.
- **Cutting all full caps to one level.** Most of them are only just full, and an even cut takes first what they would lose
  anyway. On three cores at 1.4, the level lost 10 to 28% and the even cut 7%, in runs whose machine varied much.
- **Asking for no packet that is too old for its answer, with a window that shrinks as the owner falls behind:** 445,000
  against 416,000 packets a second.
- **Time slices of 0.3 and 1 ms** for servers were no better, and mostly worse.
- **Scaling the fleet down to three cores** of a busy machine. Linux left a fifth of them idle while servers waited for
  100 ms, and equal runs lost from 4 to 32%.

## What is left

[The page of past figures](past-figures.md#a-full-machine-before-encryption) has the guard's table, which took 394 s. It includes
[the work on late nodes](late-nodes.md). The forwarded rate no longer collapses, and the region is whole within a second.
**The order of the losses and the leases still miss their targets.** The heaviest load was 1.5 and 1.8 times what the
region forwarded at best, so twice that was not reached. No allocator was starved by itself on real processes.

1. **Groups with room lose 30% at 300%.** With small caps, their own packets then come near to filling the machine. In the
   fleet they wait for tokens on servers that get a core too seldom. Such a server still empties its socket, so it sheds
   nothing, and shedding by lateness failed.
2. **A starved server** that has few packets loses most of them, and its lease. Its fixed costs are probably more than its
   quota. That was not traced.
3. **Allocators without privileges** get the time of one server for each slice thread, unless they have a session or
   cgroup of their own. Small caps then forwarded 416,000 packets a second in place of 629,000.
4. **The filter sheds more than it must** just past the full load. The final form was not timed there without it.
5. **The time for a packet is unchanged:** 28 µs at the reference peak with the counters in, where the target is 15. The
   shortfall there was 0.21%, and the smooth p99 21 ms. The profile is flat. Nearly every packet takes a `sendmmsg` of its
   own, 456,000 for 511,000, since neighbours in a batch have different outlets. Fewer outlets for a sparse batch, or
   io_uring, would save that, and `local_now()` reads three clocks, for 2% of the time.
6. **Attached servers and the library** still give a batch one deadline.

## With encryption

`scripts/bench guard` ran once with `5318af85` against `4cbc3535`, on seed 56301, and **said that it is worse:** the fleet lost more leases at 300%, and in the run that falls from there to 50%.
At 300% it forwarded 81% of the best rate and lost 230 leases, where the old build forwarded 97%. Small caps were alike, with 97 and 92%. That fleet has no concentrators.
The cause is not traced. Sealing is the first suspect, as it adds work to every control message. Only the end of the output was kept, so the fleet's lower loads have no figures here.

## The third round

All runs are of `heavy_loads.fleet` for 5 s on 32 cores, at a load of 2.7, which is about the guard's 300%. They have no concentrators.
**One build's rate varies from 2,800 to 4,000 Mbps,** so only the leases tell builds apart.

| seeds 56401 to 56403, twice each; up to 0.9% stolen | Mbps | leases lost |
| --- | --- | --- |
| `4cbc3535` | 2,796 to 4,067 | 3 to 55 |
| With encryption, and all else since | 2,647 to 3,653 | 35 to 176 |

**Sealing was not shown to be the cause.** With frames in the clear, 24, 279 and 235 leases were lost, on a host that stole 2 to 7%. The cipher takes 2% of a
server's samples and 5% of an allocator's. Servers made 5,000 to 7,000 Hellos in a whole run. Which change made the difference was not found, and
`4cbc3535` itself lost 133 leases in a later run.

Each server then logged its last turns when it lost its lease. **It had been waiting for a core,** mostly for 200 to 400 ms after 1 to 3 ms of work. A local
cluster's servers share one session, which Linux weighs as it does the lab or one allocator. That probably makes the wait so long on a core with a busy thread of those. With the servers'
session at niceness -7 they lost 0, 43 and 16 leases, in place of 73, 157 and 94.

Lapses feed on themselves: servers sent about 200,000 reminders in a run, as many as slice datagrams. With no lease messages between servers they lost 28, 105 and,
with 9% stolen, 535 leases. Safety needs those reminders, so [the loop is raised](bugs/full-machine-costs-leases.md) before it lapses.

| raised when overdue by; to niceness. Seeds 56431 to 56433, up to 0.2% stolen | Mbps | leases lost |
| --- | --- | --- |
| Never | 2,816, 3,823, 3,382 | 304, 27, 57 |
| **100 ms; -10** | 3,477, 3,701, 3,617 | 5, 2, 1 |
| 100 ms; -15 | 3,541, 3,480, 2,930 | 0, 2, 2 |
| 140 ms; -10, with the log of turns | 2,962, 3,786, 3,129 | 4, 0, 1 |
| 140 ms; -15 | 3,203, 3,622, 3,299 | 24, 3, 6 |
| 60 ms; -5 | 3,383, 3,416, 3,157 | 13, 23, 110 |

The first form noted its step down only after the system call, in which a thread mostly loses its core. It was then never raised again in that wait, and lost 14 to 131 leases.

| the final form, on seeds 56441 to 56443; up to 0.4% stolen | raised | never raised | `4cbc3535` |
| --- | --- | --- | --- |
| Fleet at 2.7: Mbps | 3,592, 3,162, 3,476 | 3,124, 2,712, 3,353 | 4,006, 2,939, 2,786 |
| Its leases lost | 0, 8, 0 | 115, 62, 40 | 36, 133, 109 |
| Fleet at 1.8: Mbps | 2,929, 2,999, 3,125 | | 3,425, 3,056, 2,810 |
| Its leases lost | 1, 2, 0 | | 0, 13, 9 |
| [The move on 1,000 servers](concentrators.md#on-one-full-machine): shortfall, % | **35**, 10, 4.5 | 11, 14, 2.8 | |
| Its leases lost | 15, 0, 0 | 208, 10, 4 | |
| Small caps at 2: Mbps | 4,763, 4,971, 6,497 | 4,893, 4,935, 6,426 | |

**Owners can still change under load.** The servers grade their paths to a busy owner lower, another replica takes its shards, and every server reports anew. That happened in the run of 35%,
and in four of the fifteen raised runs of the table before. It seems to come more often the harder servers are raised. Runs without raising showed such bursts of reports too, but their logs were not read.

**A packet's time was not lowered.** In a profile of 96 servers, sending takes 20% of the samples, reading 10%, and no function of the relay's own over 1%. The best lead is that
traffic under 2,000 packets a second is traced whole, so that each send has two reads of the error queue. Those guard the bills and the cap, and were left alone.

## The guard after the booster

`scripts/bench guard` ran twice against `7a1c2e54`, on the same source, on 32 cores. **The first run said that it is worse,** and that is not traced. Each cell reads *old / new*.

| | `f8e89981`, seed 24100941 | `d1dbf980`, seed 24107733 |
| --- | --- | --- |
| Verdict | Worse | No regression |
| The fleet's late loss at 100%, % | 0.49 and 1.83 / 3.12 and 5.24 | 0.56 / 0.50 |
| Its leases lost at 300% | 160 / 1 | 88 / 2 |
| Small caps' groups with room at 200%, loss in % | 5.2 / 7.9 | 4.7 / 7.1 |

Quick plans went with the concentrators, and their absence was not measured by itself. Nor was the slower rejoin of 256 servers since encryption examined.
