# A router outlives its daemon

## The problem

When an attached server's daemon was killed, its router stopped for 2 to 4 s, or for good if it could not start again. While
the daemon stood still, so did the traffic. A reload cost 150 ms. The target is 20 ms for a cap with room, and 200 ms for a
full one, with every cap kept and no gap in the bill.

## The options

| | a twin: a second server of the roster | an heir: the same server, from shared memory |
| --- | --- | --- |
| Measured on | an AF_XDP bump with 30,000 groups, in an earlier study | tcx, with 30,000 groups |
| Stop of a cap with room | 1 to 6 ms | 8 to 31 ms, median 16 |
| Stop of a full cap | 122 to 173 ms, and half the cap until 0.8 s | 21 to 52 ms, median 28 |
| Even share of a machine in an outage | half of cap ÷ machines | all of it |
| Default slice of a machine | half | all of it |
| `tolerated_dead` | A dead machine counts twice, and a dead process once | as before |
| Heartbeats, sessions and statements | twice as many | as before |
| The bill of the last second | lost, with a gap | exact |
| Without allocators | It goes on at once | It waits as at a start |
| Changes of messages | none | none |

The two were not timed on one machine, and the twin was not built again. It is quicker on a cap with room, as it holds a lease
and default slices already. But it pays for that all the time and in every outage, and the owner must wait for the dead one's
lease. The heir was chosen.

Two further designs were only reasoned about:

- **Share the kernel's programs and maps.** That halves the memory, and lanes would never close. But a new release needs new
  programs anyway, so there would be two mechanisms, and the heir would have to repair whatever a dying thread had half written.
- **Inherit the lease and the slices too.** A takeover would then need no round trip, and could work in an outage. But an owner
  that is greeted again forgets the default slices of the caps that it has listed, which is safe only under a new lease. So it
  needs a level, and the clock's guard must go on across two processes. It is the next step.

## How it works

The server keeps an *estate* in a file in memory. Its successor gets that file and the listening sockets over the line that a
reload already used. At a takeover the successor:

1. kills the old process, unless that is dying;
2. starts on its sockets, so that no probe of `/readyz` is refused;
3. *fences* the old programs through their shared memory, after which they bill and pass nothing;
4. makes an ordinary [handover](handover.md) of the estate, and wins a new lease with those debts;
5. replaces the programs, which at tcx waits for no grace period;
6. once the old process has gone, takes the disk and bills the rest.

A reload was at first the same, with the old process calling `_exit()` when asked. That [could lose bytes](bugs/quick-reload-loses-bytes.md), so it
stops in order again.

## Why the strict second holds

A second is within the cap if every share's traffic is paid for before anybody else uses that share. A handover is safe because it
lists every such debt. So it is enough that the estate, read after the fence, lists no less than an orderly stop would have.

| what could go wrong | why it does not |
| --- | --- |
| The process dies between paying and noting | A cap's note is written before the verdict can reach a worker, before a bucket opens, and before a raise reaches one |
| It dies in the middle of a note | The order is fixed: share, `paid_by`, open. Each mixture covers the traffic so far, as what is open never rises in a step in which the other two fall under traffic that has left |
| A packet was paid for long ago, and leaves late | Open payments are noted as a span, which is counted from the fence |
| Cores spend from lanes after its death | The buckets are read from the kernel's memory, after the fence. Credit in a core's hand is open in its bucket |
| A cut is not dated yet | Nothing in the note falls until it is |
| Tokens were used | They count as used at their last moment. The owner settles unanswered ones as it does after any crash |
| It wakes, and sends held packets, writes lanes or pledges | It has been killed, so it never returns from the kernel. A write to a TAP that had begun meets the fence, or new programs that do not know its stamp |
| It has pledged or waived | The estate is marked void before each step in which the lease client could |
| It has told others of a version | The version is noted first, and the heir asks for no lease on an older one |
| It had an override, and a block | The heir takes the override only if it has the estate's version. A tester found that one with no table passed blocked traffic |
| It was silent for so long that the server was started elsewhere | An estate is good for 800 ms, and such a start waits 1 s |
| A write to its disk is still under way | The heir writes nothing, and is no witness, until the process has gone and the directory is synced |

The family `takeovers` of the simulator kills servers every few hundred milliseconds under hard traffic. Of its first 120 seeds none
failed, and the fullest second held 100.20%.

At first the fence left out the program in the driver, which could spend for up to 20 ms more. That was found by reading, and no
run has shown an excess from it.

## The bill

The kernel counts each cap's bytes, and the daemon notes beside them how many it has sampled, now and one sample earlier. The monitor
marks which sample its log ends with. So the heir can tell what the log lacks, wherever the process died, and adds that to its own
first sample. If the log ends elsewhere, if two samples were unsaved, or if anything was in doubt, it bills what it can and leaves
a gap, as after any crash.

## When to take over

A timeout of 10 ms would fire all day on a busy machine. So the standby reads the control thread's state in `/proc` whenever that has
not turned for a millisecond, and counts only time in which it ran itself.

| the thread is | it takes over after |
| --- | --- |
| exiting, or dumping its core | no time |
| stopped by a signal | 4 ms |
| asleep though it was woken, held by a debugger, or frozen with its cgroup | 100 ms |
| runnable | 500 ms |

The last two double with each such takeover in ten minutes, up to 16 times. A process that has nothing to hand over is ended
only after 8 s of silence.
A robust mutex, as the twin had, is not released until a core has been dumped, and says nothing of a stop.

## What each change gained

`tests/network/time_restart.py`, on three cores of a virtual machine that also ran the allocator, the traffic and other people's
compilers. Each figure is the longest time without a packet, in kills and stops together.

| step | groups | full cap, ms | cap with room, ms |
| --- | --- | --- | --- |
| As first written | 100 | 24 to 58 | 4 to 37 |
| The table of descriptors is grown at the start. Growing it took 28 ms, in a process with threads | 100 | 8 to 55, median 14 | 5 to 51, median 8 |
| The standby follows the devices, and only places its programs | 30,000 | 146 to 382 | 139 to 317 |
| No gate is opened ahead until the server has shares. Each step up the ladder had been a pass over 60,000 | 30,000 | 20 to 82 | 10 to 38 |
| 128 gates are opened in a turn and not 1,024, the estate is mapped in advance, and the fence comes last | 30,000 | 21 to 52 | 8 to 31 |

The third step's own gain was not measured. With 1.2 million groups, a stop took 121 and 27 ms. A kill before the kernel's pages were
all made took 255 and 174 ms, and the next standby was ready after 33 s.

## What is left

- A reload takes the standby's place at once, and watches only once its programs are loaded. A failure in that second or two costs a
  cold start. Keeping both would take a third set of TAPs and of memory.
- Without a lease, the heir could take up its even share at once if it knew its predecessor's pledges. It waits for them to end.
- A new standby's start can stall a core. The kernel clears each page of 38 MB without a break, which took 100 ms here, where the host
  had yet to back the memory. With no core free, the server lost its lease at that time in three runs, and traffic stopped for up to 933 ms.
  Touching the memory first, by small maps or by a mapping, took it to between 65 and 110 ms, and was dropped. With the server, its standby and
  the allocator on one core of 32, 30,000 groups cost eight such stalls, and the lease in 7 of 10 runs. So `bench-attached` waits for the standby.
  A page has 1.2 MB for each possible processor. The cure is smaller pages.
- [A thread for packets that hangs](bugs/hung-packet-thread-stays-ready.md) costs 1.5 s. The threads that watch queues and devices are not watched.
- A kill within 0.1 s of a large import leaves a gap of 1 s in the bill, though the bytes are exact.
- Lanes open on demand and in the background, for about 200 ms with 30,000 groups. Until then the daemon carries those packets. What
  that loses at millions of packets a second was not measured.
- The heir needs four round trips to the allocators, so the 20 ms hold only if those are near.
- The second checker's part `daemons` has had no valid run, and CI does not play it. Its one run held the caps and the bills, but stopped for 96 ms on
  a starved host. The judge has since been made stricter, and may call that broken.
