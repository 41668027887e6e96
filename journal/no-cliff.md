# A region on a full machine

## The problem

When servers and allocators share a machine that runs short of CPU, a region does not slow down: it collapses. 0.5.0
did so sooner than 0.4.0, and nobody saw it, as no check ran near the limit.

**Four causes of the regression are mended, but 700 servers still lose more than on 0.4.0. The cliff is lower, and still there.**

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

## What is left

The target was 90% of the best rate at twice the load that fills the machine. At 1.7 times that load, small caps get
their best, 690,000 packets a second. At three times they get 60% of it. Groups with room lose as much as the others
there. Recovery after the load ends was tested only on a model of the socket. No single node was starved by itself.

1. **A deadline for each token's packets.** At a load of 1.2, 6 to 9% of all packets miss their batch's, which is nearly
   all of the loss. Keep one deadline for the slices, and pass each token's end to `DataWriter`'s `own_deadline`.
2. **Tokens for slow servers.** At 2.2, most packets that are read are still dropped. Probably round trips of over
   70 ms make servers too far for tokens, or overdue. That was not traced.
3. **The flood lost 7% in the first runs, and 16 to 18% later,** with or without the shedding. Other seeds and other
   commits lay between, and the cause is not known. 0.4.0 lost 24 to 26%, besides a tenth that its lab left out.
4. **Shedding in the kernel,** by a socket filter with the addresses of full caps. It would cost no read.
5. **A host that takes CPU away.** While it took from 1 to 17%, the move lost 4 to 40%.
6. **The same case in the simulator,** so that CI sees a collapse from a seed.
