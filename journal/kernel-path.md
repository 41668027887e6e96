# Policing in the kernel

## The problem

A relay takes only VXLAN, so a provider needs a new tier of machines and tunnels round all traffic. Plain IP through a relay's machine passed at 500 Mbps under a cap of 20.
Prototypes that had no allocator, and are not in this repository, timed the choices in CPU a packet: the relay 5,216 ns, plain forwarding 935, forwarding with a BPF policer at tcx 1,102, with nftables 1,620, with HTB 2,113, and AF_XDP with the library 1,585.
It also found that lanes which only drop give a TCP flow 8 to 38% of its cap, so some packets must be able to wait, and that one bucket for four cores costs five times as much as credit for each.

So: a program at tcx decides what it can, and a TAP takes the rest to an ordinary worker. [The manual](../docs/attaching.md) says how it behaves.

## The layout

`daemon/attach/shared_memory.h` is the whole interface between the two sides.

| part | size | written by | holds |
| --- | --- | --- | --- |
| `table` | 128 MB | the daemon | its own address tables, live and staged |
| `buckets`, `terms` | 64 MB each | both; the daemon | the first 1,048,576 items of the lanes' arrays, mapped over them |
| `caps` | 16 MB | both | a count of recalls, and of packets that are at the daemon |
| `bulletin`, `deadlines` | | the daemon | the very objects that workers read, so no copy can lag |
| the clock | | the daemon, each turn | the offset from `CLOCK_BOOTTIME`, and when it was taken |
| `handovers`, `releases` | 1 MB | both | a note for each packet on its way out or back |
| `CoreMemory` | 0.4 MB a processor | that processor | counters, demand reports, shadow packets, samples of talkers |
| `CapPage` | 1 MB a processor for 8,192 caps | that processor | credit, and each cap's counters |

`KernelPath` is all that the protocol code knows of this. A recall raises the cap's count, which voids credit, and is complete after a grace period: each processor's step counter is odd while it decides a packet. The same grace period guards the freeing of old tables.

## Choices

**One look-up, not a mirror.** A second table for the kernel would have had to repeat imports, snapshots, ceilings and members that move, each at the right instant. The look-up already read nearly every word through `observe()`.
So tables now come from an arena that is aligned to its size, and the kernel's `observe()` takes a pointer's low bits as an offset. Loops ask `may_go_on()`, and the kernel gives up to the daemon. The stash needed a keyed hash of its own, as Abseil's seed is out of the kernel's reach.

**The real headers, not freestanding copies.** I expected to rewrite `Bucket` and `LaneTerms` without the standard library. But clang parses libstdc++ and most of Abseil for BPF, and emits only what is used. Four macros give it atomic loads and stores. What had to change was one 128-bit product, one 128-bit shift, two floats, and endless retries.

**Getting past the verifier.** With all code in static functions it gave up after 29 s and 684,000 instructions. Exporting the three large parts, so that each is checked once, still failed, after 12 s and 483,000. Unrolling the loops over a packet's caps as well brought it to 10,400 instructions and 0.1 s a program. Unrolling alone was not tried.

**No pins.** A link dies with its process unless it is pinned, and pins need a BPF file system, which `ip netns exec` hides. A program that is attached without a link belongs to the device, at tcx as at clsact. Recognising the earlier program by its name takes `CAP_SYS_ADMIN`, though. So where the unit has mounted such a file system, programs and maps are pinned too, only so that the next daemon can open them. Keeping their numbers in a file would not have done: replacing a program and mapping a map both need a descriptor.

**Knowing a program without opening it.** Root also lists its programs in `/run/tidegate/programs`, and tcx can remove a program by its place in the chain. See [unit-after-root-forwards-nothing](bugs/unit-after-root-forwards-nothing.md).

**The barrier is compared, not presumed.** The daemon lists its tables after writing them, and again after each change of the firewall. See [barrier-command-closes-running-router](bugs/barrier-command-closes-running-router.md).

**One end at each hook.** Charging both ends on the way in would charge a packet twice if it crosses two routers, and would miss a destination behind NAT. The price is that a source pays for a packet that the destination's cap then drops.

**No mark.** An extra VLAN tag carries the index of a note through the TAP, and `tc_index` carries it from there to the hook. The note restores the mark and the priority, and holds the deadline. The kernel parses and marks, so the daemon has no parser.

**Two TAPs.** One without segmentation offload makes the kernel cut 64 KB packets for small caps. Large caps take the other.
My first border was 1 Gbps. CUBIC then got 96 to 98% of caps of 20, 100 and 2,000 Mbps as goodput, and 83 to 94% of 5,000, but only 70% of 800: probably because in segments the flow is dense enough for a lane that only drops.
With the border at 200 Mbps, it got 93 to 96% of 190, 200, 400 and 800. Each figure is one run of 2 s, with one flow or four and no added delay.

## Packets for the router that it forwards

The incoming program cannot know whether a packet for the router's own address will stay. Destination NAT, the end of a tunnel and an address that has been given up all forward it, and at first all such packets passed unbilled: 400% of a cap in the test, which is all that it offers.

| option | verdict |
| --- | --- |
| Police them on the way in | No: a full cap or a dead daemon would drop BGP and SSH |
| Exempt only those that have a listening socket | No: NAT comes before the socket, and container runtimes keep both for one port |
| Ask the connection tracker | No: it knows nothing of a flow's first packet, nor of tunnels |
| Pass them with a note, and police those that come out again | Chosen. It needs no guess about what the router will do |

The first three were only reasoned about. The [note](attached-exits.md) is an index into a ring of source addresses, as masquerading may change the source before the exit. The price is a program on every device.
IFB devices are left out, because incoming packets go out of them. A device without Ethernet headers gets a second exit program, which adds a header for the TAP.

**Pages for the processors.** At first each processor had 15 MB for 65,535 groups, and later groups went to the daemon. Sizing the maps at the start would need a setting, as the table comes only afterwards, and making a processor's map at its first packet saves nothing on a busy router.
So a thread adds a page for all processors as slots come into use. With 32 processors, a small region now takes 370 MB and one of 30,000 groups 590, where both took about 650. With four processors they take more than before: 335 and 360 MB, against 230.

**A start stalled a processor.** Five network tests at once on three busy cores failed 8 times in 75 runs. In most, a node had lost its lease or a thread had stood for over half a second. I took that for the host, until a loop on each core showed the time as the kernel's: about 0.7 s at each start of a server.
That was the clearing of the 298 MB map, which this virtual machine's host backs only on first use, and which the kernel does not interrupt. A reload could so cost the running daemon its lease.

| before making the map | longest call, in s |
| --- | --- |
| Nothing (4 runs) | 0.62 to 0.77 |
| Touch and free as much ordinary memory (4) | 0.21 to 0.71 |
| The same in huge pages (9) | 0.01 to 0.49 |
| Make and free small maps, and wait 100 ms (5) | 0.01, and once 0.80 |
| The same without waiting (10). Chosen | 0.01 to 0.02, and once 0.13 |

With that, and a map of half the size, the same 75 runs had no failure. The longest stall in those and 41 more was 0.34 s.

## A paused machine

The kernel went by its old share for up to 20 ms after a pause, where a relay sends nothing while a reminder is unread. A shorter deadline would have sent all traffic to the TAP whenever the daemon was a little late.
Instead a filter on the reminders' socket counts them in shared memory, and the daemon publishes the count that it has read. The filter runs just before the datagram is queued, so the daemon can miss one for a single turn.
The relay's other sign is a jump of the wall clock. BPF can read `CLOCK_TAI`, and each processor compares that every 100 µs. The tests stop the daemon and give the kernel each sign; no real machine was paused.

## Reboots and new devices

My first plan was a unit that attaches a closed program early. But bonds and VLANs do not exist then, and any program comes some milliseconds after its device. A routing rule can name a missing device, but only on the incoming side.
An nftables rule can name both sides, and tell a device from its successor by the index. It sits in the forward chain, so it needs no list of own addresses. Its weakness is `flush ruleset`, so the daemon listens for changes of the rule set.
Going by the attached names alone had two holes. A VLAN on an attached trunk has another name, so at boot it forwarded without caps. Now a device forwards only once the daemon has seen it. And a routed packet shows the bridge, not its port. So a bridge's own hooks stop a new port, and those do need the machine's addresses.
The daemon runs `nft`, which spares every relay a library.

## A real boot

Debian 12's Linux 6.1 and systemd ran the packaged units once, in an emulator, with the member on a VLAN of the attached trunk.

| step | result |
| --- | --- |
| Before the server starts | Nothing is forwarded, and the router answers pings |
| TCP under a cap of 4 Mbps, each way | 3.71 and 3.76 Mbps of payload |
| `systemctl restart`, then `reload` | 13 and 9 pings were lost, at ten a second, though loading takes 30 s there. The bill had no gap |
| `fq_codel` behind a shaper drops packets for 8 s | 8 s are marked as a gap |
| `systemctl stop` | No process is left, and nothing is forwarded |

## Offloaded tunnels

I had assumed that a recent kernel's count of an offloaded packet was enough. A test with TCP in VXLAN was billed 10,630,302 bytes for at least 10,729,613. That is 14 too few for each segment, so the count for incoming packets seems to leave out the Ethernet headers, which the program subtracted all the same.
Now the program finds the inner IP header by its length field. That needs no list of tunnel formats or ports. It costs an offloaded UDP packet up to 49 short reads, and TCP nothing. Only VXLAN was tried.

## Usage after a crash

The old maps already had each cap's total. They lacked whose cap it was, and how much had been sampled. With those two, the next daemon states the difference as the remainder of the second of the crash, which books take only once.
It does so only if its log ends exactly at the last sample. Otherwise the disk is old or a sample was lost, and the bytes might go to the wrong interval. To lose nothing, the mark of what was sampled would have to move together with the write to the disk.

## What it costs

This section is from before [the tuning](kernel-speed.md). In one profile, the look-up had 1,305 samples, the main program 1,122, parsing 234, the lanes' rules 183 and the clock 168.
The first two are short, so I take them to be waiting for memory: a table entry, a `CapState` and a credit, all in small pages. Over half of the control thread's samples were the kernel clearing the maps at the start.

The safeguards against leaks cost CPU. In three pairs of runs with no cap full, the kernel's part rose from 1,413, 1,303 and 1,546 ns to 1,751, 1,753 and 2,058. In the last pair's profiles, where policing has about 1,200 samples, the barrier has 335 and the exit hook 190. The watch for pauses and the new parsing do not show.
So the barrier is the thing to make cheaper. The benchmark's router has no other firewall chain, so it also pays for netfilter's hook.
With one full cap, 1.8 to 9.8% of packets went to the daemon with the safeguards, and 2.4 to 7.6% without. An earlier run had 0.8%, and one on only two cores 25%. I take the spread to be the host's load.

## What is left

| gap | remedy |
| --- | --- |
| A program that is later put in front | The kernel holds its lock on all devices while the newcomer is already running, so no daemon can be quicker. An exit could drop packets from an attached device that have no note, but that guards only the incoming side |
| A class with a long queue speeds up | [Probes](attached-queues.md#probes) fail beside another filter, or a queue that drops what it has taken |
| Packets between members that skip the exits | They [wait only at the exit](attached-exits.md#between-two-members). Counting each flow's packets that never get there would bound the leak, but a slow answer to ARP would then reorder the flow |
| A new port of a bond | No netfilter hook that can be set up ahead sees a bond's ports, so the server refuses them |
| XDP bills frames that a driver refuses | The driver gets them after the program has returned. Only a tracepoint, which would run for the whole machine, sees the refusal, and it names no frame |
| A tunnel's note is erased by a tc filter | The priority now has a spare copy, from which a small program on the tunnel's device makes a full note again. If a filter sets that too, only the mark is left, which is the operator's |
| CPU a packet | See [kernel-speed](kernel-speed.md) |
