# Figures of earlier releases

> **Superseded** by [the current figures](../docs/performance.md). The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

The last two sections have figures of later commits, [up to 0.4.0](#from-020-to-the-making-of-040) and [up to 0.6.0](#from-040-to-the-making-of-060). The manual carried all others for 0.1.0, until the core was replaced. They describe the old core, or older code round it, and are kept for comparison with
[today's](../docs/performance.md). Targets and explanations are those of the time. The plots, and `scripts/plot-performance` which drew them, are in `39e22d0`.

## On one machine

Unless marked otherwise, figures are from real processes on one machine: 96 servers, three allocators, 30,000 groups and
1.5 million members, with the peak workload of 4 Gbps on loopback under each case. The machine was an
AMD EPYC virtual machine with 32 cores and Linux 6.18, which ran nothing else but shared its host.
The lab defines each figure. On real machines has separate hosts, and up to 1,000 servers.

```sh
scripts/bench peak --seed 9411 --seconds 30
scripts/bench targets --only move-dead --seed 9414 --seconds 24   # one row below
```

Figures are from commit `149946c`, or from an earlier one where marked: ¹ `d34e233`, ² `84dc9be`, ³ `44e1f37`, ⁴ `11085f8` on a shared 32-core Xeon.
No tuning had used the seeds. **Bold** misses its target.

### The peak workload

Three runs of 30 s. Every promise held, and no run lost a lease. [The journal](baseline.md) has the same seeds on the baseline.
A fourth run, of 60 s with seed 9421, also held, with 0.038% shortfall and an emptiest second of 96.0%.

| figure | target | seed 9411 | 9412 | 9413 |
| --- | --- | --- | --- | --- |
| shortfall | 0.5% | 0.036% | 0.056% | 0.047% |
| of groups under half their cap | 0.02% | 0.001% | 0.001% | 0.001% |
| of groups at 50-90% of their cap | 2% | 0.002% | 0.008% | 0.006% |
| of the worst busy group | 2% | 0.71% | 0.53% | 0.49% |
| emptiest second of a group over its cap | at least 90% | 97.8% | 97.6% | 98.1% |
| worst second, strict | 101% | 100.8% | 100.8% | 100.8% |
| worst second, loose | 125% | 103.1% | 105.1% | 102.8% |
| recovery, p50 | | 0 ms | 0 ms | 0 ms |
| recovery, p99 | | 0.88 s | 0.95 s | 0.97 s |
| recovery, worst | | 5.7 s | 5.8 s | 5.9 s |
| delay of held packets, p50 | | 50 ms | 64 ms | 57 ms |
| delay of held packets, p99 | 10 ms | **246 ms** | **262 ms** | **238 ms** |
| control traffic | 2 MB/s | 1.62 MB/s | 1.83 MB/s | 1.74 MB/s |
| slice and demand entries a second | 10,000 | 6,300 | 7,300 | 7,100 |
| token requests a second | 20,000 | 16,600 | **22,000** | 18,700 |
| the busiest allocator | 0.25 cores | 0.24 | **0.28** | **0.26** |
| the largest server | 64 MB | 43 MB | 44 MB | 43 MB |
| the largest allocator | 300 MB | 125 MB | 124 MB | 125 MB |
| start the region and load its groups | 10 s | 3.7 s | 3.8 s | 3.5 s |
| CPU time of all nodes | | 188 s | 202 s | 192 s |

#### A starved host

The same workload on a virtual machine whose 32 cores had to wait for their host. No strict second passed 100.8%.

| seed | the cores waited | shortfall | emptiest second | the longest delay |
| --- | --- | --- | --- | --- |
| 9403 | 201 s in a run of 45 s | 0.29% | **88.9%** | **305 ms** |
| 9401 | 266 s in 45 s | **0.74%** | **70.5%** | **337 ms** |
| 9402, an invalid run | 900 s in 64 s | **31%** | **0%** | **1.9 s** |

### Moves

The group that moves has a cap of 200 Mbps and is offered 300. A dead server is frozen, so that nothing announces it.
Every promise held in each run, and the group's worst second was 100.8% of its cap.

| run | seed, seconds | the move | target | recovery, each time |
| --- | --- | --- | --- | --- |
| `move` | 9414, 13 | 4 servers to 90 | 50 ms | 0, 29 ms |
| `move-spread` | 9421, 13 | the same, over 200 ms | 2 s | 0, 0 ms |
| `move-killed` | 9421, 15 | the four killed | 2 s | 357, 363 ms |
| `move-killed-spread` | 9421, 16 | the same, over 200 ms | 2 s | 139, 196 ms |
| `move-dead` | 9414, 24 | the four dead, strict | 450 ms | median of three 344 ms, worst 356 |
| `move-dead-loose` | 9414, 15 | the four dead, loose | 100 ms | 24, 31 ms |
| `move-stopped` | 9414, 15 | the four stopped in order | 20 ms | 9, 11 ms |
| `gather-dead` | 9414, 22 | 90 dead servers to 4 | 850 ms | 745, 747 ms |

### Failures and hard cases

Each is one run, shorter than the suite's own. Every promise held.

| run | seed, seconds | figure | target | measured |
| --- | --- | --- | --- | --- |
| `everyday-faults` | 9421, 16 | shortfall; emptiest second | any; 90% | 0.065%; 97.7% |
| `leader-kill` | 9414, 18 | shortfall of the worst second | 1% | 0.40% |
| `machine-failure`³ | 8812, 15 | shortfall in all, and of the worst busy group | 0.5%, 2% | 0.084%, 1.3% |
| | | a server, from start to ready | 1.5 s | 1.02 s |
| `restart-all`³ | 8812, 14 | all 96 at once, from start to ready | 10 s | 5.0 s |
| `changes`³ | 8810, 20 | change delay, worst of 10 | 100 ms | 19 ms |
| `over-the-cap`³ | 8810, 12 | mean rate on one server, and on all | 99% of the cap | 100.0%, 99.8% |
| `thin-and-hopping` | 9421, 12 | a loose group that hops every 300 ms | 70% | 99.2%, never in excess |
| | | 10 Mbps, evenly paced over 96 servers: emptiest and worst second | 90%, 101% | 99.4%, 100.4% |
| `thin` | 9414, 12 | emptiest second of four such groups: even, Poisson, trains, 9,000 bytes | 90% | 99.4%, 98.9%, 97.8%, 97.9% |
| | | their added delay, p99 | 10 ms | **96-172 ms**; worst 230 |
| | | token requests a second | 20,000 | 19,700 |
| `loose-partition`³ | 8810, 17 | worst second | 140% | 136% |
| `rehash`³ | 8811, 18 | entries in the busiest second | 150,000 | 31,500 |
| `idle`³ | 8811, 6 | a server's CPU; control traffic | 1% of a core; 2 MB/s | 0.2%; 0.60 MB/s |

On real machines has the runs with ten times the idle groups, and with every group busy.
Other pages time changes and imports, elections and restarts, the
packet path and the socket.

### Faults

`scripts/bench faults`, at peak. No run passed a cap or lost a change. The second checker's runs are newer, and two of them missed the floor.

| run | result |
| --- | --- |
| `every-fault`¹, 26 kinds in 211 s | every promise held; the emptiest second was 90.5% |
| `lost-majority`², 20 s | every promise held; the poorest server forwarded 102% of cap ÷ N |
| `random-faults`, 300 s with seed 9422 | every promise held. The emptiest second was 96.5%, with the floor scored in 54% of the time. The worst second was 100.8% strict and 116% loose |
| `random-faults`⁴, 300 s with each of the seeds 9201 to 9206 (the first four at `773df4a`) | every promise held. The emptiest seconds were 90.6-94.0%, with the floor scored in about half the time. The worst second was 100.8% strict and 119% loose, and the longest excess 1.28 s |

### TCP

`sudo scripts/bench-tcp` runs iperf3 through 8 servers, under a strict cap of 100 Mbps. These are single runs of 3 s at `39e22d0`, on a busy host,
with one and with 64 CUBIC flows and round trips of 0 and 20 ms.

| | target | tidegate | one central HTB shaper |
| --- | --- | --- | --- |
| goodput | 97% of the shaper's | 95.6-97.1 Mbps | 96.4-96.6 Mbps |
| the download's added delay, p50 | 20 ms | **65-94 ms** | 16-24 ms |
| another address's ping: p99; loss | 10 ms; 1% | **101-259 ms**; **0.4-87%** | 19-33 ms; none |
| another address's TCP flow, beside a UDP flood | 40% of the cap | **0-1.1%** | 48% |

### Misses

| miss | cause |
| --- | --- |
| The floor on a starved host | Thin traffic stops whenever the leader or its server stalls, and a second cannot make up for it afterwards |
| Token requests and allocator CPU | Requests for tokens are nearly three quarters of all entries and requests at peak. [Fewer would cost shortfall](tokens.md#tried-and-not-kept) |
| Added delay | A full cap queues packets rather than drop them, and [keeps that queue through moves](lag.md). A quarter of all packets wait over 1 ms; the median of all is 0.5 ms |
| The tail of recovery | A train that waits 15 to 30 ms can cross the edge of a short window, and restart the count, even for a group far under its cap |
| IPv6 and scattered addresses, against DPDK | Both addresses of a packet are hashed |

### Against other limiters

All four played the same 30 s of packets in the simulator³, with `scripts/plot-performance --seed 8813`.
The target is half the best rival's shortfall, and tidegate's is a 45th of it. The rivals' worst seconds were 163-179% of a strict cap.

### Scale

`scripts/plot-performance --seed 8813` drew this from the simulator at `45068d7`. Its CPU time leaves out system
calls and authentication, and it does not model overload. Real machines show both.

### Sizing

| | 96 servers, 30,000 groups, 1.5 million members | 1,000 servers, 300,000 groups, 15 million members |
| --- | --- | --- |
| an allocator | one fast core and 300 MB | five cores and 1.2 GB |
| a server | 64 MB, and cores for its packet rate | 200 MB, and the same |
| the control network, for each server | 20 kB/s | 14 kB/s, and 55 MB at each start |

Idle groups cost memory. What breaks first gives the limits beyond that.

## On real machines

| region | result |
| --- | --- |
| 96 servers and three allocators on 99 machines | Every promise held at peak, through moves and the leader's death. At peak, shortfall was 0.06%, control traffic 2.0 MB/s and the leader 0.21 cores |
| 1,000 servers, 300,000 groups and 15 million members on 23 machines | Every promise held on seed 1, which is an easy one. With four new seeds and two members a group, **the floor broke twice** |

### Method

Every figure is from one run on virtual machines, AMD EPYC where checked, which shared their hosts with other work.
Their speeds can differ by a factor of two, so release 0.1.0 was run on the same machines for comparison. Their network runs through tunnels that use the
machines' own cores, with an MTU of 60,000 and a round trip of 1 to 2 ms. The lab defines the figures. **Bold** misses its target.

| | |
| --- | --- |
| traffic | The peak workload of 4 Gbps, under each case. A tap on each server's machine sent and received it over loopback, so only control traffic crossed the network. The harness lost no packet |
| the clock | Each kernel timed its own packets, and the records were moved to the clock of the lab's machine, with a measured bound on the error. Verdicts use the full second and allow nothing for it |
| the leader's death | SIGKILL from a timer on its machine, half way through the run, and added to the audit with 50 ms to spare at each end |
| costs | of each process, from `/proc` and `/metrics`, from 2 s into the traffic until 1 s before its end |

```sh
tidegate lab generate s --seed 8822 --seconds 30
tidegate lab generate s --seed 1 --seconds 24 --case move --servers 1000 --groups 300000

tidegate lab tap --lab LAB:7000 --servers s0 --sink 127.0.0.1:4790             # on each server's machine
tidegate lab run s --out out --region cluster.json --taps LAB:7000
```

### 99 machines

Commit `27036bf` and seed 8822, with 30,000 groups and 1.5 million members. A server's machine had 2 cores, and an allocator's 4.

| at peak, 30 s | target | measured | with 270,000 idle groups added | release 0.1.0 |
| --- | --- | --- | --- | --- |
| shortfall | 0.5% | 0.063% | 0.058% | 0.105% |
| of the worst busy group | 2% | 0.71% | 0.64% | 1.36% |
| emptiest second | 90% | 97.3% | 96.4% | 96.8% |
| control traffic | 2 MB/s | 1.98 MB/s | 1.95 MB/s | **3.40 MB/s** |
| slice and demand entries a second | 10,000 | 6,900 | 6,900 | 8,100 |
| token requests a second | 20,000 | **28,600** | **28,400** | **25,900** |
| delay of held packets, p99 | 10 ms | **254 ms** | **254 ms** | **197 ms** |
| the leader | 0.25 cores, 300 MB | 0.21, 123 MB | 0.19, 236 MB | **0.30**, 146 MB |
| a follower | | 0.05, 82 MB | 0.04, 295 MB | 0.05, 86 MB |
| a server's main thread, mean; the largest server | 64 MB | 0.08, 42 MB | 0.08, 87 MB | 0.12, 46 MB |

The follower of 295 MB had taken the import. On slower machines the leader of 0.1.0 took 0.47 cores, so this one would miss its target there.

| run | shortfall | emptiest second | control traffic | recovery from 4 servers to 90 (target 50 ms) | and back |
| --- | --- | --- | --- | --- | --- |
| `move`, 24 s | 0.060% | 95.9% | **2.04 MB/s** | median of four 0 ms, worst **75 ms** | median of three 0 ms, worst 56 ms |
| the same for 16 s, with the leader killed | 0.150% | 94.2% | | 0 and **66 ms** | 68 ms |

No run lost a lease, and no strict second passed 100.80% of its cap. The clocks agreed within 1.7 ms. Lengthened by that much, the worst second
would be 101.7%, so these clocks cannot prove the strict promise. Runs with a single clock are on one machine.

#### Zones, dead servers and partitions

These runs are older: commit `ccbc8e5`, or ¹ `773df4a`, with seed 1. Each of three zones held 32 servers and an allocator, and was 2 ms from the others each way.
Dead servers got SIGSTOP from a timer. Partitions were made in the network, took 1 to 3 s to reach every machine, and were added to the audit with 100 ms to spare.

| run | zones | shortfall | worst busy group | emptiest second | worst strict second | clock bound | that second, at most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| peak, 60 s | 3¹ | 0.145% | 1.4% | 94.1% | 100.77% | 4.2 ms | 101.29% |
| `move-dead`, 27 s | 1 | 0.412% | 4.7% | 95.3% | 100.76% | 2.1 ms | 101.07% |
| | 3¹ | 0.398% | 4.2% | 95.4% | 100.71% | 4.2 ms | 101.40% |
| `rack-failure`: 8 servers, twice in 24 s | 1 | 0.313% | 5.0% | 96.1% | 100.80% | 2.3 ms | 101.52% |
| | 3 | 0.328% | 5.6% | 95.8% | 100.78% | 4.2 ms | 101.52% |
| the leader and 16 servers cut off for 8 s of 30 | 1 | 0.879% | 4.4% | 92.9% | 100.80% | 2.1 ms | 101.28% |
| the leader's whole zone, likewise | 3¹ | 0.831% | 4.7% | 96.6% | 100.76% | 4.0 ms | 101.41% |

The last column is the worst window if a second is lengthened by the whole bound. Across zones, recovery from 4 dead servers to 90 took 374 ms at the
median and 386 ms at worst. Leases were lost only by servers that were cut off or dead.

### Up to 1,000 servers

Commit `45068d7` and seed 1, with 300 groups for each server and the usual caps of 10 to 400 Mbps. The servers shared 20 machines of 8 cores equally, and each allocator had such a
machine to itself. The case is `move`, which there goes from a 24th of the servers to nearly all the rest. Groups had two members, except in the rows of 15 million.

| servers | run | emptiest second | shortfall | the leader's main thread; all its threads | control traffic | recovery: the move out, and back |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 12 s | 98.6% | 0.07% | 0.29; 0.30 cores | not measured | 0-35 ms, 92 ms |
| 500 | 12 s | 96.0% | 0.16% | 0.47; 0.52 | 7.6 MB/s | 0 ms, **143 ms** |
| 1,000 | 24 s | 95.2% | 0.12% | 0.52; 0.71 | 13.7 MB/s | 0 ms, **240 ms** |
| | 15 million members, 24 s | 90.9% | 0.14% | 0.59; 0.86 | 13.5 MB/s | 0 ms, **261 ms** |
| | the same, 16 s, with the leader killed | 93.1% | 0.81% | | | 0 ms, **228 ms** |
| | 8 Gbps, 12 s | 90.2% | 0.23% | 0.64; 1.14 | 17.1 MB/s | 0 ms, **248 ms** |
| 1,000, release 0.1.0 | 12 s | 92.4% | 0.85% | 0.77; 0.81 | 21.2 MB/s | 0 ms, **211 ms** |
| | 8 Gbps, 12 s | **79.8%** | 4.1% | 1.00; 1.01 | 27.2 MB/s | 0 ms, **341 ms** |

No strict second passed 100.80% of its cap, and no lease was lost. On slower machines, 0.1.0 broke the floor from 500 servers on.

**The floor does not hold at 1,000 servers.** Seed 1 is an easy one. At `39e22d0`, on 24 machines, with two members a group and four new seeds, it broke twice. One run with no fault fell to 63%
when the lead moved by itself, 1.1 s into the traffic. The first second of traffic lost 8-27%. Whether the code or the machines were slower is not known.

The target for recovery is twice that of 96 servers, and the move back misses it. The token desk carries that traffic at first, and keeps its share until the
servers that it served have each been silent for long enough. The short window comes when it hands the share over, about 200 ms after the move. The move out meets the target, but says little, as a short
window over 939 servers lasts almost a second.

#### What breaks first

| part | at 1,000 servers, 300,000 groups and 15 million members |
| --- | --- |
| **1. A new owner's start** | Every server greets it at once, and traffic at the desks waits meanwhile. The second of the leader's death fell 8.5% short, and the next 0.9% |
| **2. The leader's main thread** | It reads and authenticates every message, and keeps every session. It handles 131,000 token requests and 20,000 entries a second, and 229,000 in all at 8 Gbps. Up to three more threads share the accounts, and one sends, so give an allocator five cores |
| Heartbeats | They take a follower about 0.1 cores, and the region about 5 MB/s |
| Import | Generating the scenario and loading it took under 105 s, and cost no lease |
| Restart | After all 1,003 nodes were killed and started, the allocators were ready within 4 s and the last server within 32 s |
| Memory | A server takes 182 MB at most, a follower 652 MB, and the leader that took the import 1.1 GB |
| Pledges | not measured here; on one machine they hold |

The leader's load comes from slices that are worth less than a packet. Over 1,000 servers, the default slice of a 10 Mbps cap is 625 bytes a second,
so even an idle group must ask the leader for its packets. That is an effect of scaling the traffic down 1,000 times: at 10 Gbps the same slice is 625 kB a
second. Sharing the sessions among threads would move the second limit; [the journal](sharding.md) has the options.

### Every group busy

The case `all-busy` (`--rate 0`, seed 8812, 16 s) puts 30,000 groups on caps of 1 Mbps, where every packet needs a token. With 96 servers on eight machines,
just before `45068d7`, it lost 0.018% and no lease, and its group over the cap had an emptiest second of 98.8%. That took 202,000 token requests a second, 3.8 MB/s and 0.29 cores of the leader.

## Commands

`ninja -C build admin_bench && build/bin/admin_bench SERVERS GROUPS MEMBERS` starts a region with three allocators and
no traffic, and times each command from start to exit. Each column is one run on a 32-core AMD EPYC virtual machine, at a load
average of 25 to 40 from other work.

| | 3 servers, 100 groups | 96 servers, 30,000 groups, 1.5 million members | 3 servers, 300,000 groups, 15 million members |
| --- | --- | --- | --- |
| `cluster up` | 1.0 s | 1.1 s | 1.1 s |
| `status`, `group get`, `member find`, `changes` | 11-16 ms | 11-12 ms | 10-19 ms |
| `group set --json` | 18 ms | 16 ms | 52 ms |
| A write with `--wait` | 48-100 ms | 100-122 ms | 91-160 ms |
| `group list` | 14 ms | 0.15 s | 1.6 s |
| `backup` | 16 ms | 62 ms | 0.5 s |
| `export` | 17 ms | 0.3 s | 2.7 s |
| `import --dry-run` | 17 ms | 0.5 s | 5.5 s |
| `import --wait` | 0.2 s | 3.8 s | 63 s |
| `restore --wait` | 0.15 s | 3.8 s | 49 s |
| Peak memory of the allocator that imports | 19 MB | 200 MB | 1,721 MB |
| Loading by a `PUT` for each group, 16 at a time | 0.1 s | 7.1 s | 66 s |
| The same, one at a time | 0.25 s | 45 s | not measured |
| Changes saved a second, one writer | 650 | 690 | 940 |
| The same, 128 writers | 23,100 | 10,100 | 24,400 |
| The same with a follower dead | 23,000 | 10,700 | 19,500 |
| From saved until every server reports it, 128 writers, worst | 110 ms | 131 ms | 110 ms |

Most of a `--wait` is the wait for each server's next heartbeat. None of these runs lost a lease. The figures move with the other work: in three
more runs on 96 servers, 128 writers saved 21,100 to 30,100 changes a second, and one run lost two leases while it loaded by `PUT`.
Operations times changes of the fleet.

## Elections and restarts

`build/bin/restart_bench` on 96 servers, 30,000 groups and 1.5 million addresses, with no packets. Every process ran
on one 32-core machine, beside other work that held its load average above 60. *Full service* means that every server
has a lease, is ready, and may go above its even share.

| From | To | Median | Worst | Runs |
| --- | --- | --- | --- | --- |
| The leader is killed | Another leads | 123 ms | 129 ms | 11 |
| One of two dead replicas starts | Full service | 1.09 s | 1.16 s | 5 |
| The same, on an empty disk | Full service | 1.53 s | 1.55 s | 5 |
| All three replicas start | Full service | 1.13 s | 1.46 s | 5 |

With ten times the groups and addresses (`restart_bench 3 300000 15000000`), failover takes as long, but the other three
take 2.2 to 2.9 s at the median, on an AMD EPYC at a load average of 25. Most of that is reading the snapshot.

## Operations under load

These steps ran in turn on a region started by hand with TLS, while the lab sent 74,000 packets a second
and judged them. The lab had 1,000 groups, and the import added 30,000 with 1.5 million members. All nodes shared one
32-core AMD EPYC virtual machine, each in a session of its own, at a load average of 50 to 70 from other work. Each column is one run.

| | 8 servers | 96 servers |
| --- | --- | --- |
| `import --wait` | 5.8 s | 5.0 s |
| `explain` (median of five) | 51 ms | 29 ms |
| `usage GROUP` | 35 ms | 28 ms |
| `backup` | 143 ms | 67 ms |
| `member move --wait` (median of five) | 145 ms | 130 ms |
| `fleet add` of a server | 2.2 s | 2.2 s |
| `fleet drain` | 2.4 s | 2.4 s |
| `fleet replace` of the leader | 2.7 s | 2.9 s |
| `restore --wait` | 6.5 s | 4.1 s |
| Promises | all held | all held |
| The emptiest second of a group over its cap | 97.1% | 91.6% |

An import or a restore makes every node work at once, so servers that wait for a shared core then can fall below the floor. With all nodes in one
session, where the allocators' priority takes the CPU from the servers, the emptiest second was 81 to 86%.

## The local cluster

Wall time of the whole command, on a 32-core Xeon virtual machine that was running other work. About 7 ms of each is the
program's start, which takes several times as long when every core is busy. These figures are for `tidegate-check`; going through `tidegate` adds a second start.

| command | 96 servers, median (worst) of 10 | 1,000 servers, one run |
| --- | --- | --- |
| `up`, one run | 1.2 s | 2.1 s |
| `fault kill leader` | 13 ms (14) | 20 ms |
| `fault kill s0-3` | 9 ms (11) | 13 ms |
| `fault pause s0-3` | 9 ms (10) | 11 ms |
| `fault partition 's10-29 a0'` | 8 ms (9) | 10 ms |
| `down`, one run | 26 ms | 229 ms |

## Usage

All on one 32-core Xeon, which other work kept at a load average of 70 to 105.

| what | result | method |
| --- | --- | --- |
| against the sink, 96 servers and 30,000 groups | equal to the byte: 1,567,194,410 | `tidegate lab generate --seconds 15 --rate 1Gbps --members 60000`, played with `lab run --region`; the sum of `usage --csv` against the report's received bytes less the lab's own probes |
| the same on three servers, through planned stops, a killed leader and a wiped replica | equal to the byte on every replica | `build/bin/monitor_test --gtest_filter='Billing.*'` |
| one group's 30 days | 154 ms (median of 7) | a book of 8,640 copies of an interval from the peak workload |
| all 30,000 groups' 30 days, as CSV | 44 s | the same |
| that book's size | 1.1 GB | the same |
| statements at peak | about 85 bytes a second from each server to each replica | the sizes of the statements in two servers' files after a 55 s run |

## Explain, and shadow mode

These are from 96 servers and three allocators as processes on one 32-core Xeon, which other work kept at a load
average of 40 to 70. The region is `tidegate cluster up`, and the traffic `tidegate lab generate`'s peak workload, played
with `tidegate lab run --region`. The group asked about is on all 96 servers. For the older times, each server's file was
filled with an hour of copies of seconds recorded at peak. Calls are timed at an HTTP client.

| call | median | worst |
| --- | --- | --- |
| the last minute, under the peak workload (15 calls) | 13 ms | 17 ms |
| `--at 55m` (7 calls) | 17 ms | 44 ms |
| `--window 1h` (7 calls) | 1.0 s | 1.5 s |

A whole hour costs each server 49 ms of CPU, and here all 96 shared the machine's cores.

The costs below are from 12 servers with the peak workload's load on each (`lab generate --servers 12 --rate 500Mbps
--groups 3750`), at a load average of about 30.

| cost of all telemetry on a server | idle | at peak |
| --- | --- | --- |
| its `monitor` thread, share of a core | 0.03% | 0.08% |
| detail on its disk | | 1.2 kB a second, and 2.2 kB for talkers |

Shadow mode's accuracy is from even traffic through three servers against a 10 Mbps cap, for 30 s in shadow mode and 30 s
enforced, with the loss counted at the next hop. `build/bin/monitor_test --gtest_filter='*ShadowMode*'` is a shorter form.

| offered | runs | enforced loss | the prediction's error, as a share of that loss |
| --- | --- | --- | --- |
| 12 Mbps | 3 | 16.3% | 0.1%, 0.3% and 0.6% |
| 20 Mbps | 1 | 49.9% | 0.1% |

## Configuration

ninja -C build config_bench && build/bin/config_bench 30000

One core of a busy AMD EPYC virtual machine, with no network or disk. Each group has 50 members on average, a tenth of them IPv6.

| | 30,000 groups | 300,000 groups |
| --- | ---: | ---: |
| Replica: memory for the groups, twice that during an import | 57 MB | 501 MB |
| Replica: import, in all / longest step | 0.5 s / 4 ms | 10.5 s / 37 ms |
| Replica: add an address to a random group | 7 µs | 9 µs |
| Replica: move a random address | 0.08 ms | 0.55 ms |
| Replica: replace a group with one of 200,000 members | 66 ms | 163 ms |
| Replica: capture a snapshot | 0.1 ms | 0.3 ms |
| Replica, on another thread: write / read a snapshot | 0.1 s / 0.4 s | 0.4 s / 2.4 s |
| Replica: build the chunks for servers, in all / longest | 34 ms / 2 ms | 0.3 s / 3 ms |
| Server: memory for the table, twice that during an import | 20 MB | 193 MB |
| Server: load those chunks | 0.12 s | 1.1 s |

An edit of members takes time in proportion to the group's size. For a heavy change, most of that is on another thread.

Only replicas serve snapshots. At 300,000 groups of the generated workload, one is 55 MB, so each of three replicas must send 18 GB if 1,000 servers
start at once.

Ordinary changes grow the live table on the thread that forwards packets. When 30,000 groups arrive one `PUT` at a time, a server's longest turn takes 20 ms of CPU, for
fresh huge pages and for moving /16s to arrays. Use an import to add that many under traffic.

## Building

From a fresh clone on two cores of a Xeon virtual machine (`taskset`, no compiler cache), `scripts/build` takes 8 minutes,
`scripts/demo` then 18 s, and `scripts/test` 11 minutes more.

## Packet rate through the socket

The table shows packets a second through one flooded server, with 30,000 groups and 1.5 million addresses. In brackets is its share
of the rate of a forwarder that has as many threads, makes the same socket calls and polices nothing; the target is 90%. Traffic belongs to 700 groups, or in the
last column to one, and is within its caps. Each figure is the median of three alternating runs on loopback, on a 32-core AMD EPYC virtual machine
that was running other work.

| `threads` | 64 bytes | 1,500 bytes | imix | 64 bytes, one group |
| --- | --- | --- | --- | --- |
| 1 | 951k (**88%**) | 845k (96%) | 452k (99%) | 1,000k (100%) |
| 2 | 2,029k (96%) | 1,609k (91%) | 836k (90%) | 1,937k (94%) |
| 4 | 3,639k (95%) | 3,212k (94%) | 1,826k (97%) | 3,804k (95%) |
| 8 | 6,164k (92%) | 5,480k (**89%**) | 3,299k (93%) | 6,391k (93%) |

```sh
cmake --build build --target socket_bench && build/bin/socket_bench build/bin/tidegate 3 THREADS
```

In those runs each flow comes in long trains. Flows that interleave leave from different ports, so fewer packets share a segmented message.
With 256 flows in random order, one thread on that machine forwarded about 630k packets of 1,400 bytes a second, and 370k of imix.

## The simulator

`tidegate sim fuzz --from 9100000 --seeds 100000` plays 3.3 million simulated seconds, 1.45 million faults and 14 billion packets. The floor is scored in 48% of
those seconds. The run was made at `149946c`.

| check | schedules that fail |
| --- | --- |
| strict cap, ledger, loose excess, safe share, changes, order, linearizability, stale server, recovery, crash | 0 |
| floor | 675. The failing second holds 83% of the cap at the median, under 67% in a tenth of them, and nothing in one |
| headless floor | 1: seed 9172551, which passes now that a server can copy a peer's table |

The [journal](simulator.md#a-fourth-100000) traces the failures of the 100,000 before these.

## Leases

On simulated clocks, in `tests/lease` (`build/bin/lease_test`):

| what | result |
| --- | --- |
| A dead server's lease is proved over | under 4 ms after its end; 900 of 1,000 at once, within L + 5 ms of their death |
| 5% loss each way, a 50 ms round trip, one replica of three dead | no lease lost |
| A server, or every replica, stalls for 250 ms | no lease lost |
| Random faults on drifting clocks | never vouched and headless at once, and no lease across a proof of silence; `TIDEGATE_LEASE_SEEDS` sets the number of schedules |

On real processes with no customer traffic (`tidegate cluster up`, then `cluster fault kill`), on one 32-core Xeon that other
work kept at a load average of 60 to 80. CPU is a share of one core, from `/proc/PID/task/*/schedstat` over 5 to 8 s:

| | 96 servers | 1,000 servers |
| --- | --- | --- |
| a server, median | 0.13% | 0.10% |
| the busiest allocator | 5% | 20% |
| K servers and two replicas of three killed: servers that went headless | 91 of 91 | 950 of 950 |
| servers that were alone on the way | 0 | 0 |
| the busiest collector then | 5% | 45% |

A collector that is starved of that CPU gives late proofs, and its servers fall to the alone rate. The
journal compares other lease lengths.

## From 0.2.0 to the making of 0.4.0

The manual carried these at `47080383`. A cell gives the median of its runs, and the worst in brackets. **Bold** missed its target. Unless a section says otherwise, every process ran on one 32-core AMD EPYC virtual machine.

### At peak

    tidegate lab generate out/peak --case move --seconds 16 --seed SEED
    tidegate lab run out/peak --out out/run

Three runs of each commit in turn, on seeds 559101 to 559103, with the `move` case laid over the peak. Every promise held. [The journal](loss-and-delay-at-peak.md#why-the-targets-are-still-missed) has what is known of the misses.

| figure | target | `e2c6901b` | release 0.3.0 (`077c455`) |
| --- | --- | --- | --- |
| the fullest strict second | 101% | 100.2% (100.2) | 100.2% (100.2) |
| the emptiest second of a cap that is over its limit | 90% | 96.3% (95.3) | 96.2% (93.6) |
| shortfall | 0.1% | **0.16% (0.16)** | 0.22% (0.23) |
| the same of the worst busy group | 2% | 1.2% (1.8) | 1.7% (1.8) |
| loss under the cap | 0.01% | 0.005% (0.010) | 0.005% (0.010) |
| added delay of smooth caps, p99 | 8 ms | **15 ms (16)** | 17 ms (43) |
| the same of the worst busy smooth cap | 20 ms | **60 ms (64)** | 70 ms (168) |
| the worst recovery from 4 servers to 90 | 25 ms | 0 ms (2) | 2,195 ms (2,400) |
| the recovery from the move back | 25 ms | **954 ms (964)** | 53 ms (54) |
| asks a second | 70,000 | **106,000 (113,000)** | 187,000 (215,000) |
| slice and demand entries a second | 10,000 | **12,600 (13,300)** | 6,200 (6,500) |
| control traffic | 8 MB/s | **16 MB/s (17)** | 8.0 MB/s (8.2) |
| the busiest allocator | 0.25 cores | **0.8 (1.3)** | 1.5 (1.5) |
| the servers' CPU time for each packet | 10 µs | **28 µs (28)** | 25 µs (26) |

These are from two runs of `scripts/bench peak --seconds 20` on `c1d4a0c`, with seeds 94101 and 94102, on a machine whose own host was busy. [A third](floor-costs.md#the-fourth-round) was invalid.

| figure | target | measured |
| --- | --- | --- |
| added delay at p99 of lumpy caps that are full; that are under 90% | 250 ms; 10 ms | 225 and 209 ms; **17 and 15 ms** |
| unfairness between servers | 10 points | **17 and 45 points** |

#### On separate machines

Two runs of 40 s, of `f2e30ec` with the change of `afa6e20`, on seeds 15323 and 15324, with the servers on eight hosts.

| figure | target | measured |
| --- | --- | --- |
| the fullest strict second; lengthened by the clocks' bound of 2 ms | 101%; 101% | 100.2%; 100.6%, which proves the promise |
| the emptiest second | 90% | 96.2% and 96.0%. An earlier commit gave **77%** once |
| shortfall | 0.25% | 0.15% and 0.16% |
| added delay of smooth caps, p99 | 10 ms | **10.2 and 11.8 ms** |
| the busiest allocator, on the same seeds just before that change | 0.25 cores | **0.74 and 0.56** |

### Moves, failures and hard cases

    scripts/bench targets --only RUN

`move` is from the three runs above.
The other rows are of `5c69182` on an idle machine, the hard cases on seed 73620 and the rest on 73610. Every promise held in those.

| run | figure | target | measured |
| --- | --- | --- | --- |
| `move` | the worst recovery from 4 live servers to 90; back to 4 | 25 ms | 17 ms (20); **47 ms (896)** |
| `move-dead` | the same from 4 dead ones, strict | 200 ms | **2,089 ms (2,858)**, of 5 moves; 129 ms (**2,015**) on `0e74eb7` |
| `leader-kill` | shortfall of the worst second | 0.25% | **2.4%** |
| `machine-failure` | shortfall of the worst busy group | 2% if loose; if strict, the dead server's share for a lease and its grace | 1.3% over the whole run, on `99f7786` with seed 9410; the two seconds after a death were not measured apart |
| `over-10g` | added delay of a full cap of 10 Gbps, p99, on both seeds | 5 ms | 1.2 and 1.1 ms |
| `pair-10g` | the same between two groups, simulated; its shortfall | 5 ms; 0.5% | 3.1 ms; **1.4% and 1.0%** |
| `thin-shares` | without allocators, a thin even share's emptiest second, less one packet | 90% | **68%** |
| `scripts/bench cases` | hard cases that keep every promise | all but `trains` | all 12, three of them simulated |
| `scanner` | added delay of the bystander, p99 | 10 ms | **14 ms** |
| `ecn-flood` | unfairness between servers | 10 points | 1.5 points |

Recovery lasts until the last short window under 90%, so one late dip makes it seconds long. In those two runs of `move`, no cap that was over its limit had a second under 93.9%.

### The promises under faults

| command | figure | target | measured |
| --- | --- | --- | --- |
| `tidegate sim fuzz --family FAMILY`, with [7,000 new seeds of each](bugs/rare-schedules-miss-floors.md), on `c1d4a0c` | schedules that pass a cap or lose a change; that fail another check; that miss the floor under huge trains | 0; 0; any, in 100,000 | 0; **32**, all floors; 105 |
| `python3 tests/promises out/check --whole --seed SEED`, with 71903 and 74519, on `0e74eb7` | promises broken in ten regions, by the second checker | none | No cap was passed (100.20% at most), and no change lost. **89.8%** of a cap, once, with 10 ms of delay and 2% loss on every server's path. A thin even share got 91.4% or more, but the outage script ran only on 12 servers; on 24 it gave **87.9%** on `77b9313`. One region was invalid, as a starved host held packets for up to **409 ms** |
| on separate machines, on `5a666d1` | acknowledged changes lost in 50 power cuts during writes, 31 of them of all three allocators | none | none of 54,578 |
| on separate machines, on three commits up to `ce97e00` | promises broken in three runs of ten minutes at peak, with 255 faults and 164 changes | none | No cap was passed, and no change lost. **The floor**, down to 84.7%, 74.4% and 85.0%. The last two runs were invalid, as the taps lost 0.33% and 0.20% |
| on separate machines, with all allocators' disks at 20 operations a second and six writers | the emptiest second at peak; a write's time, p50 and worst | 90% | **86.6%**, with no election; 0.3 and 1.1 s. Just after the power cuts, **64%**, and no write for 60 s |
| | the emptiest second with the leader on a slow path, or two elections in a row | 90% | not measured |
| | the same with the owner paused, slow, or cut from one server | 90% | not measured |
| | the same on a host with twice the work that its cores can do | 90% | not measured |

### At true rates

    tidegate lab rehearse --out out --rate RATE --servers N

The rehearsal polices packets that its servers make in memory. None of their bytes cross a wire.

Each column is one run of `ba5d6bf` with the change of `f2e30ec`, through the five default acts, on seeds 14303 and 14304.
The first had `--workers 3`, and its servers on 40 separate machines of 8 cores.

| figure | target | 96 servers, 4.2 Tbps | 12 servers, 213 Gbps, on one machine |
| --- | --- | --- | --- |
| packets a second | | 611 million | 31 million |
| promises | all held | all held | all held |
| the fullest strict second; lengthened by the clocks' bound | 101%; 101% | 99.96%; 100.8% | 100.1%; 100.2% |
| the emptiest second | 90% | 97.0% | 99.4% |
| shortfall at peak; the same after its first second; in all acts | 0.1% | **1.19%; 0.25%**; 0.62% | **0.20%**; 0.09%; 0.34% |
| added delay in all acts, p99 | 5 ms at peak | 3.6 ms | 1.4 ms |
| packets held for over 300 ms | none | **27,000** of 18 billion, the worst on a cut-off server | none |
| recovery from the move | | 926 ms from 4 servers to 90; 45 ms on `5a666d1` | 1 ms from 1 to 11 |
| control traffic at peak | 2 MB/s | **6.3 MB/s** | 0.2 MB/s |
| the busiest allocator at peak | 0.25 cores | **0.56** | 0.06 |
| a server, with the making of its packets: the mean; the busiest | | 1.5 cores; 2.1 | 0.5; 0.6 |

Control traffic is nearly all for tokens, which thin flows need at any rate: with 12 servers at 42 Gbps each (a run that was invalid, as 0.75% of its packets were skipped), the owner sent 457 kB a second, of which 24 were for leases and consensus, and only 314 slice entries.
All traffic starts at once, so the first second loses most. Nine tenths of the large run's shortfall is in flows under a second old. 32 cores do not carry 96 servers at 100 Gbps.

### The packet path

    ninja -C build packet_path_bench workers_bench socket_bench
    build/bin/packet_path_bench
    build/bin/workers_bench
    build/bin/socket_bench "$PWD/build/bin/tidegate" 1 THREADS

Three runs on an idle machine, with the packet path of `40f7f4d`, or of `d5de887` for IPv6, prefixes, the longest call and the socket. The journal has [the method](packet-path.md#speed), and [the cause of each miss](workers.md#what-still-misses).

| figure | target | measured |
| --- | --- | --- |
| one core against DPDK's `rte_hash` and `rte_meter`: the median of 16 cases; the worst | twice as fast | 2.4; **1.5 (1.4)**. Five miss: both floods, scattered IPv4, and IPv6 between members or in a changing table |
| 8; 16 workers against one, with uniform traffic | 7; 13 times | 7.3 (**6.6**); **11.1 (11.0)**, at 376 million packets a second |
| the same with one hot group | 7; 13 times | 8.4 (8.2); 15.1 (13.6) |
| 8 workers against one, with 60,000 slices of 10 Mbps that have room, on `5f87a1ed` | 6 times | 6.3 (6.1), at 55 million packets a second |
| the longest call on a packet core, p99.99, with 30,000 busy groups and changes flowing | 100 µs | 55 µs (61) |
| through the socket, against a bare forwarder that keeps no source ports: four mixes on 1 thread; on 8 | 90% | **72** to 92% (**66**); **86 to 88% (83)** |
| the same with a third of the caps full | 90% | 93% (**88**); 100% (98) |
| the same with 256 flows interleaved, on 1 thread: 1,500 bytes; mixed sizes | 90% | **68% (62); 84% (79)** |

#### Attached servers

`scripts/bench-attached` sends 280,000 packets a second of mixed sizes both ways through an attached router over veth, with one allocator, 30,000 groups and 1.5 million members, by Zipf's law. Full caps are offered 125%.
It counts all CPU time of the router's kernel threads and of the daemon, for each forwarded packet. These are nanoseconds: the median (worst) of three runs of `eeb9d2ac`, on three cores of a busy host.

| traffic | plain forwarding | tcx | tcx ÷ plain | XDP | packets that go to the daemon |
| --- | --- | --- | --- | --- | --- |
| a quarter on a full cap of 160 Mbps | 2,037 (2,219) | 3,376 (3,441) | 1.55 (1.86) | 1,750 (2,369) | 0% |
| the same in IPv6 | 1,932 (2,014) | 3,629 (3,860) | 1.94 (2.00) | 1,531 (1,751) | 0.5% |
| no cap full | 1,985 (2,085) | 3,271 (3,729) | 1.65 (1.95) | 1,667 (1,792) | 0% |
| one group with room | 1,798 (1,865) | 2,780 (2,810) | 1.51 (1.57) | 1,121 (1,296) | 0% |
| one full cap | 1,919 (2,022) | 3,401 (3,577) | 1.77 (1.99) | 1,250 (1,448) | 0% |
| a quarter on 14 full caps of 11 Mbps | 2,029 (2,217) | 6,375 (6,777) | 3.29 (3.34) | 4,594 (5,527) | 29% |

Of each attached figure, 250 to 600 ns are the daemon's tenth of a core, which does not grow with the rate. **Every target below is missed.** [The journal](kernel-speed.md) says where the time goes.

| with the first row's traffic, in three later runs | target | measured |
| --- | --- | --- |
| tcx ÷ plain forwarding; the same with NAT | at most 1.35; 1.2 | 1.64 (1.78); 1.53 (1.55) |
| what nftables `limit` adds ÷ what tcx adds; the same for HTB, in one earlier run | 2; 3.5 | 0.87 (0.79); 3.07 |
| the relay ÷ tcx; ÷ XDP | 4; 10 | 2.68 (2.56); 5.13 (4.72) |

Three runs of `d58c235f` on another machine, with 32 cores and Linux 6.18, were worse and more uneven: the first row's ratio was 2.35 (3.80) on one core and 2.48 (2.91) on four, where 16% of packets went to the daemon and 4% more were lost. With NAT it was 2.52 (4.02).
By the kernel's time for each packet, four cores there carry 3.25 (3.19) times as much as one at tcx, and 3.59 (3.15) times on one full cap. The target is 3.5.

On the peak workload at true rates, 1% of packets should go to the daemon. Simulated with a thirtieth of its traffic on `6a745c27`, workers held 4.2, 16.1 and 4.8%, on seeds 90217 to 90219:

    tidegate lab generate p --seed SEED --seconds 4 --groups 1500 --rate 125Gbps --cap-scale 1000
    tidegate sim run p --out out --workers 1

### Larger regions

These are single runs on 16 separate machines of 8 cores, with the `move` case and three zones. The strict cap held in all, and **the floor broke** in all. The allocators' tunnels were near their limit of packets a second ([the runs](shards-on-separate-machines.md)).

| 1,000 servers | target | 4 Gbps, 300,000 groups of two members | the same with 2,000 writes a second; invalid, as a host was starved | 1 Gbps, 10,000 groups, and a zone is cut off |
| --- | --- | --- | --- | --- |
| shortfall | 0.25% | **3.5%** | **14%** | **2.2%** |
| the same in the worst second of a zone's loss | 15% | | | 13% |
| added delay of smooth caps, p99 | 10 ms | **127 ms** | **262 ms** | **129 ms** |
| the emptiest second | 95% | **0%** | **0%** | **43%** |
| the busiest thread of any allocator | 0.5 cores | **0.9** | **0.9** | **0.9** |

Scaling traffic down adds to the allocators' work:
over 1,000 servers, the default slice of a 10 Mbps cap is worth less than a packet a second, so even a quiet group needs tokens. At 10 Gbps that slice is 625 kB a second.
1,000 servers were not measured at true rates, or with 15 million members.

`scripts/bench owner` times one owner alone. With 3,000 small full caps on 96 servers, an ask takes 5.9 to 8.3 µs at 12 to a datagram, in three runs on a machine whose other cores are busy. That is 17 to 23 times the least possible, and **misses** the target of 4
([why](cheap-asks.md)). The figures above are from before asks were made cheaper.

On one machine, 1,000 real servers fill its 32 cores ([why](thousand-servers.md)). These are three runs of `6d745f3f`, on seeds 770501 to 770503. Two were invalid, and **the floor broke** in all.

    tidegate lab generate s --servers 1000 --groups 10000 --rate 2Gbps --case move --seconds 15

| figure | target | measured |
| --- | --- | --- |
| shortfall | 0.5% | **5.2% (7.1)** |
| added delay of smooth caps, p99 | 20 ms | **250 ms (279)** |
| leases lost | 0 | **149 (399)** |

Simulated, 1,000 servers on `eeb9d2ac`'s protocol, with `--slice-threads 8` and no time charged for code. Each row is one run, and every promise held in each.

| fault | load | target | measured |
| --- | --- | --- | --- |
| All allocators pause for 0.5 s | 4 Gbps, 10,000 groups | the floor within 2 s | every server is ready 0.2 s later; the emptiest second is 98.0% |
| The same for 30 s, with traffic from the last second of it | the same | the same | 0.8 s; 97.3% |
| 333 servers and an allocator are killed, and start together | 500 Mbps, 3,000 groups | ready in 5 s, and no other server loses a lease | 1.0 s, and none does; 98.7% |

**4,096 servers do not work.** With no traffic, their start kept all three allocators' threads full, the owner changed over 20 times, and the region was not ready after three minutes.

#### Many small full caps

A small cap that is full on several servers asks its owner for nearly every packet. Shards divide that work. These caps are of 1 to 5 Mbps, and three in ten have random packets on eight servers. All start at once, and run for 8 s on three allocators.

| | target | 2,000 caps on 16 servers: real processes on 32 cores, `e2c6901b`, seeds 559201 to 559203 | the same on release 0.3.0 | 10,000 on 96: simulated with `--slice-threads 8 --allocator-slowdown 1`, one run of `401b9354` |
| --- | --- | --- | --- | --- |
| promises; the emptiest second | all held | all held; 94.8% (94.8) | the floor broke; 19% (8) | all held; 93.6% |
| shortfall | 0.5% | 0.49% (**0.52**) | 5.8% (8.9) | **1.1%**: 4.6% in the first second, and 0.4 to 0.6% from the fourth |
| added delay of smooth caps, p99 | | 19 ms (19) | 270 ms (279) | 46 ms |
| asks a second | | 242,000 (244,000) | 506,000 (511,000) | 1,260,000 |

Floods of 3 to 25 times their caps on 1,000 customers at once, over 96 real servers on one machine, **cost others their floor**: in [three runs](loss-and-delay-at-peak.md#floods-on-a-thousand-customers) of `e4d560eb`, a full bystander's emptiest second was **82% (74)**, and groups under their caps lost **0.31% (0.32)**.

`scripts/bench shards` finds the most asks a second that keep the floor (method, [runs](shard-threads.md#capacity)). On 32 cores, its servers were nearly full too in each larger case.

| | target | measured |
| --- | --- | --- |
| 8 threads against 1, two runs | 6 times | 3,610,000 against 588,000, and 3,028,000 against 596,000: 6.1 and **5.1** times |
| 6 allocators of one thread against 3, one run | 1.8 times | 2,920,000 against 1,696,000: **1.72** times |

### Sizing

| from the runs above | the reference region | the same at 4 Tbps | 1,000 servers, 15 million members, 1 Gbps |
| --- | --- | --- | --- |
| an allocator: cores; memory | 0.7 cores, or 1.5 on a shared machine; 136 MB | 0.6 cores | 0.7 cores; 610 MB |
| a server's memory | 63 and 66 MB | not measured | 175 MB |
| control traffic for each server | 77 and 90 kB/s | 66 kB/s | not measured |

- A server also needs cores for its packets.
- During an import, every node holds its groups twice. At the switch, an allocator briefly copies those that changed.
- A starting server loads the whole table from a replica, so a cold start sends that N times. A change of the roster sends only the servers that it touches.
- An allocator's disk holds its log and snapshot, and 100 days of usage. A server's holds up to 2 GiB of detail for `explain`.

### Commands

Wall time from start to exit, on `tidegate cluster up --servers 8` with no traffic and the groups of `tidegate lab generate peak`: 30,000, with 1.5 million members. The machine was a 32-core
AMD EPYC virtual machine, overloaded by other work, so these are upper figures. `bench/admin_bench.cpp` times more commands, at any size.

| command | runs | time |
| --- | --- | --- |
| `status` | 3 | 35 ms (36) |
| `group set --wait` | 3 | 154 ms (169) |
| `import --wait`, into an empty region | 1 | 6.4 s |
| `export` | 3 | 0.31 s (0.44) |
| `backup`, of 9.4 MB | 3 | 0.14 s (0.16) |

### The largest calls

    scripts/bench-limits --servers 16 --groups 30000

The emptiest second of two other customers, who offer twice their caps, during the largest calls that the limits allow. One is thin and lives on the pool, and one
is dense and has slices. A turn is the CPU time for which a replica's event loop served nothing else. This is one run of `5c69182` on an idle machine.

| Call | Thin | Dense | Longest turn | Leases lost |
| --- | ---: | ---: | ---: | ---: |
| None | 99.6% | 99.5% | under 2 ms | 0 |
| Import 30,000 groups of 50 members | 99.3% | 99.5% | under 3 ms | 0 |
| `PUT` 200,000 scattered IPv6 /125s | 98.9% | 99.4% | under 5 ms | 0 |
| Replace them | 99.2% | 99.4% | under 3 ms | 0 |
| 24 such `PUT`s at once, most of which get 429 | 99.2% | 99.5% | under 5 ms | 0 |
| 600 readers of that group | 99.4% | 99.4% | under 2 ms | 0 |
| Delete it | 99.2% | 99.6% | under 5 ms | 0 |
| Import 100,000 ceilings | 98.2% | 99.5% | under 5 ms | 0 |
| Restore a backup | 99.3% | 99.4% | under 5 ms | 0 |
| A server with an empty disk loads the table | 99.5% | 99.5% | under 3 ms | 0 |
| With `--servers 96`: the import of 30,000 groups | 99.1% | 99.4% | under 5 ms | 0 |

A call should cost others under 2% of a second, and no lease or election. On 16 servers, every call met that. One election was held while a replica that did not lead was stopped, wiped and loaded again.

**A server needs about 0.15 s of a core, within a second, to follow the largest `PUT`.** Otherwise its lease lapses until it has. Servers that share a machine need that all at once.
With the allocators and `--servers 9` on three cores of an EPYC, three runs of the `PUT` of /125s and of its replacement lost no lease, and left others at least 90.0% of a second. With `--servers 12`, one run of two lost 5 leases, and left 84.2%.
With 96 servers on 32 quiet cores and no other groups, 16 replacements and floods of such `PUT`s at `e1862f2` left the dense customer at least 90.6%, and 16 more at least 96.8% once its two servers had a core each. [A busy host leaves far less](bugs/large-write-starves-shared-cores.md).
With 349,000 groups, the switch at the end of an import takes a replica one turn of 6 to 10 ms. If all of them change, other writes wait about 0.3 s while another thread prepares it.

Past about 700 MB, a server's table takes over 2 s to grow for the largest `PUT`.

### Telemetry

    ninja -C build talker_bench && build/bin/talker_bench

Sampling for top talkers costs 1.4 to 2.0 ns a packet on a busy 32-core Xeon. Beside 200 Gbps in 1, 300 and 30,000 other groups, a 10 Mbps cap gets 886, 15 and 0.4 samples a second.

On that machine, with 12 servers under `tidegate lab generate s --servers 12 --rate 500Mbps --groups 3750`, telemetry takes 0.08% of a core on each server, and 3.4 kB a second of its disk.

## From 0.4.0 to the making of 0.6.0

The manual carried these tables until 0.6.0, and now has a summary or a newer run of each. A cell gives the median of its runs, with the worst in brackets.
The machines and the reference region are as [there](../docs/performance.md).

### Other limiters on 0.4.0

    tidegate lab generate peak --seconds 10 --seed SEED
    tidegate sim run peak --out out [--rival even|poll-100ms|poll-1s]

The simulator plays the reference region's packets through tidegate, and through
[generous models](../src/checking/sim/README.md#scenarios-and-rivals) of the usual designs. These are three runs of
`5c4402dd`, on seeds 881211 to 881213.

| limiter | shortfall | the fullest second of a strict cap | the emptiest second of a full cap |
| --- | --- | --- | --- |
| tidegate | 0.08% (0.09) | 100.2% (100.2) | 96.6% (96.5) |
| Polling as in Doorman, every 100 ms | 3.4% (3.6) | 124% (138) | 79% (60) |
| Polling every second | 18% (18) | 120% (126) | 20% (2) |
| An even split of each cap | 51% (52) | 123% (126) | 1% (1) |

The models exceed caps because they are given deep buckets, which flatters their shortfall.

### The peak on 0.4.0

    tidegate lab generate out/peak --case move --seconds 16 --seed SEED
    tidegate lab run out/peak --out out/run

This is the reference region on real processes, while one more group moves between 4 servers and 90. `bbc37edf` and
release 0.3.0 ran in turn, on seeds 562101 to 562103. Every promise held. The machine's host was busy during the first
seed.

| figure | target | measured | 0.3.0 |
| --- | --- | --- | --- |
| The fullest second of a strict cap | 101% | 100.2% (100.2) | 100.2% (100.2) |
| The emptiest second of a full cap | 90% | 93.3% (92.9) | 95.5% (92.6) |
| Shortfall | 0.1% | **0.14% (0.20)** | 0.18% (0.27) |
| Shortfall of the worst busy group | 2% | 1.7% (**2.1**) | 1.9% (2.6) |
| Loss of groups under their caps | 0.01% | 0.0002 to 0.0003% | 0.004 to 0.006% |
| Added delay of smooth caps, p99 | 8 ms | **12 ms (17)** | 14 ms (16) |
| The same for the worst busy smooth cap | 20 ms | **63 ms (80)** | 92 ms (96) |
| The same for lumpy caps that are full | 250 ms | 152 ms (197) | 213 ms (229) |
| The same for lumpy caps under 90% | 10 ms | 9 ms (**12**) | 12 ms (15) |
| Unfairness between servers | 10 points | **19 (23)** | 22 (22) |
| The worst recovery from a move from 4 servers to 90 | 25 ms | 14 ms (**208**) | 20 ms (2,567) |
| The same for the move back | 25 ms | **2,206 ms (2,651)** | 43 ms (2,355) |
| Asks a second | 70,000 | **102,000 (118,000)** | 197,000 (221,000) |
| Changes of slices and reports of demand, a second | 10,000 | **12,800 (16,900)** | 6,200 (6,700) |
| Control traffic | 8 MB/s | **14.6 MB/s (16.7)** | 7.8 MB/s (8.5) |
| The busiest allocator | 0.25 cores | **1.16 (1.19)** | 1.45 (1.50) |
| CPU time of all allocators | | 51 to 54 s | 25 to 27 s |
| CPU time of all servers | | 251 to 259 s | 232 to 242 s |

The move back is worse than in 0.3.0. Busy servers read their packets in batches, so that group's flows stay with the
pool, which pauses for 10 to 18 ms about once a second. Recovery lasts until the last such dip, although the group's
emptiest second has 97 to 99%.

Control traffic has grown because each of the 24 shards has [its own headers](joint-datagrams.md). A server
takes about **24 µs** of CPU for a packet at this rate, where the target is 10. The kernel alone takes 12 of those (two
runs of eight servers, on a busy machine).
[The journal](loss-and-delay-at-peak.md#why-the-targets-are-still-missed) has what is known of the other
misses.

### Hard cases on 0.4.0

    scripts/bench targets --only RUN

Each row is one run of each release. The first four are of `bbc37edf`, on seeds from 562101, and the host was busy
during the first two. The others are of `47080383`, on seeds 9901 to 9905.

| run | figure | target | measured | 0.3.0 |
| --- | --- | --- | --- | --- |
| `move-dead` | Recovery of a strict cap when its 4 servers die and its flows move to 90, twice | 200 ms | **992 and 993 ms**. Three runs of `c8bfc4d8` gave 0 to **545** | 290 and 2,871 ms |
| `leader-kill` | Shortfall in the second in which an allocator is killed, twice | 0.5% | **1.15 and 0.65%** | 2.94 and 1.63% |
| `crowded-jumbo` | The emptiest second | 90% | 93.6% | 94.9% |
| `changes` | The longest time for a change to take effect | 2 s | 17 ms | 2,547 ms |
| `machine-failure` | Shortfall of the worst busy group | 2% | 1.8% | 2.0% |
| `all-busy` | Shortfall | | 0.24% | 0.11% |
| `over-10g` | Added delay of a full cap of 10 Gbps, p99 | 5 ms | 3.6 ms | 4.6 ms |
| `scanner` | Added delay of a customer beside a scan, p99 | 10 ms | 7.6 ms | 8.2 ms |
| `ecn-flood` | Unfairness between servers | 10 points | 0.8 | 4.2 |

On `47080383`, `crowded-jumbo` and `changes` each missed the floor once while the host stalled, with seconds of **86%**
and **87%**.

### TCP on small caps, on 0.5.0

    sudo scripts/bench-tcp --servers 4 --mbps CAP --round-trips 0 40 100

This sends iperf3 through real relays, and in the same run through one central HTB shaper
([method](../bench/README.md)). The target is 95% of the shaper's goodput. Each case ran three times for 5 s, on
`2499d60b` and four to ten cores, with seeds 941101 to 941103. Those at 1 Gbps had two servers. Each cell reads
*tidegate / shaper*. The journal has [0.4.0 on the same seeds](floor-costs.md#tcp-and-restarts).

| download | cap, Mbps | goodput, Mbps | segments sent again, % | ping of another address, p99, ms |
| --- | --- | --- | --- | --- |
| 1 CUBIC flow | 2 | 1.9 (1.9) / 1.9 | **6.8** / 5.5 | **110** / 20 |
| 1 CUBIC flow | 10 | 9.2 (**9.0**) / 9.6 | **3.1** / 0.5 | 21 / 20 |
| The same with a round trip of 40 ms | 10 | 9.2 (9.2) / 9.7 | 0.5 / 0.1 | 1.1 / 19 |
| The same with 100 ms | 10 | 9.4 (**8.7**) / 9.6 | 0.0 / 0.0 | 0.0 / 19 |
| 1 CUBIC flow | 100 | 96.2 (95.9) / 96.5 | 0.2 / 0.0 | 2.5 / 19 |
| The same with a round trip of 40 ms | 100 | 95.8 (**87.3**) / 96.4 | 0.0 / 0.0 | 0.9 / 19 |
| The same with 100 ms | 100 | **83.9 (72.8)** / 96.5 | 0.0 / 0.0 | 1.0 / 19 |
| 1 CUBIC flow | 1,000 | 945 (937) / 965 | 0.0 / 0.0 | 2.9 / 0.5 |
| 8 BBR flows | 1,000 | 964 (951) / 964 | 0.0 / 0.1 | 2.6 / 0.5 |
| 1 flow, while another address is flooded on the same server | 100 | 48.2 (**45.4**) / 48.3 | **2.5** / 0.0 | |
| The same with the flood on another server | 100 | 49.3 (49.0) / 48.3 | 0.2 / 0.0 | |
| The same with the flood on all servers | 100 | 48.0 (47.9) / 48.3 | 1.2 / 0.0 | |
| 4 flows beside an upload that fills 10 Mbps on one server | 100 | 96.1 (96.1) / 96.1 | 0.2 / 0.4 | |
| The same with the upload on all servers | 100 | 91.9 (**90.9**) / 96.1 | 0.5 / 0.4 | |
| 16 flows on the last living server of eight | 120 ÷ 8 | 14.4 (**13.6**) / 14.5 | **12** / 10 | |

### TCP on large caps, before 0.6.0

    sudo scripts/bench-tcp --only large mixed quic --seconds 3 --gbps N --round-trips MS --routers N

This sends offloaded TCP through attached routers, and then through one `tbf` with a queue of 20 ms. Each case ran three
times for 3 s, on a quiet EPYC guest. The hosts share the routers' cores, and a router has its default threads unless a row says
otherwise. Rows on 8 cores have the TCP policy of `cc180393`, and the others that of `11cdd902`.
The targets are 95% of the shaper's goodput, and twice its segments sent again or 0.5%.

| routers | cap, Gbps | flows | round trip, ms | goodput ÷ `tbf`, % | `tbf`, Gbps | most sent again, %: tidegate / `tbf` | daemons' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One, on 8 cores | 10 | 1 CUBIC | 0 | 103, 99, 99 | 9.3 to 9.7 | 0.00 / 0.06 | 1.3 |
| | 10 | 8 or 64 CUBIC | 0 | 99 in all six | 9.7 | 0.09 / 0.09 | 1.8 to 2.3 |
| | 10 | 1 BBR | 0 | 106, 101, **91** | 8.0 to 8.6 | 0.01 / 0.01 | 0.6 |
| | 10 | 8 or 64 BBR | 0 | 99 in all six | 9.7 | 0.00 / 0.01 | 1.5 to 2.5 |
| | 10 | 1 CUBIC | 20 | **85**, 99, **87** | 9.7 to 10.0 | 0.11 / 0.00 | 0.9 |
| | 10 | 8 CUBIC | 20 | **26**, 99, 99 | 9.7 | 0.11 / 0.01 | 1.8 |
| | 10 | 1 BBR | 20 | **64, 62, 68** | 9.2 to 9.7 | **10.3** / 0.00 | 1.0 |
| | 10 | 8 BBR | 20 | 100, 99, 99 | 9.6 | 7.9 / 9.9 | 1.7 |
| | 2 | 1 CUBIC | 100 | 130, 119, 120 | 1.6 | 0.00 / 0.00 | 0.6 |
| | 2 | 8 CUBIC | 100 | 97, **3**, 99 | 1.9 | 0.00 / 0.02 | 0.6 |
| | 1 | 1 CUBIC or BBR | 20 | 99 in all six | 1.0 | 0.33 / 0.07 | 0.7 |
| | 1 | 1 CUBIC | 100 | 101, 101, 121 | 0.8 to 1.0 | 0.00 / 0.00 | 0.4 |
| | 1 | 1 BBR | 100 | 97, 99, 95 | 0.9 to 1.0 | **2.2** / 1.0 | 0.4 |
| Four, on 8 cores | 2 | 8 CUBIC | 20 | 99, 100, 99 | 1.9 | 0.13 / 0.01 | 2.6 |
| | 2 | 8 CUBIC | 100 | **84**, 101, 98 | 1.8 to 1.9 | 0.22 / 0.05 | 1.7 |
| One, 4 threads on 16 cores | 25 | 1 CUBIC | 0 | 104, 112, 107 | 15 to 17 | 0.00 / 0.02 | 0.3 |
| | 25 | 8 CUBIC | 0 | **91**, 99, 97 | 24.1 | **0.62** / 0.06 | 3.4 |
| | 25 | 1 BBR | 0 | **70**, **86**, 111 | 8.2 to 10.3 | 0.02 / 0.01 | 0.4 |
| | 25 | 8 BBR | 0 | 99, **94.9**, 99 | 24.1 | 0.02 / 0.08 | 3.0 |
| Four, 1 thread each on 4 cores | 2 | 8 CUBIC | 0 | 99, 100, 100 | 1.9 | 0.18 / 0.03 | 2.4 |
| | 2 | 64 CUBIC | 0 | 100, 100, 100 | 1.9 | 1.8 / 1.0 | 2.2 |
| | 2 | 8 or 64 BBR | 0 | 100 in all six | 1.9 | 0.03 / 0.00 | 1.5 to 2.3 |
| | 2 | 8 BBR | 20 | 100, 100, 98 | 1.9 | 9.6 / 12.8 | 1.6 |
| One, 1 thread on 4 cores | 0.1 | 1 QUIC | 0 | 102, 102, 101 | 0.1 | | |
| | 0.1 | 1 QUIC | 20 | 101, **69**, 102 | 0.1 | | |
| | 1 | 1 QUIC | 0 | **78, 94**, 99 | 0.9 to 1.0 | | |

Where `tbf` is far below the cap, one flow's hosts are the limit. With 64 flows and 20 ms the script's own delay line is, so
those runs are left out. [Known issues](../docs/known-issues.md#tcp-is-faster-than-its-slice-or-than-the-thread-that-holds-it) has the
causes of the misses. Real runs of 30 s, of 10 Gbps at 100 ms, with ECN, through the library or through relays above 1.3 Gbps are not measured.

| case | target | measured |
| --- | --- | --- |
| UDP at 30 or 60% of a cap of 2 Gbps joins eight downloads: the emptiest second of twelve runs | 90% | 97%; `tbf` has 98% |
| 100 kB on an idle cap, with one router and the allocator 30 ms away: the median of five, on a busy machine | as with no cap: 2.1 ms | 2.1 ms from 100 Mbps, and 74 ms at 10 Mbps |
| `tidegate sim fuzz --family downloads --seeds 120`: 1 to 100 Gbps, up to 16 servers and 100 ms, with ECN and UDP | no seed under 95% of a shaper | **3**, all CUBIC at 100 ms on several servers: 60, 93 and 94% |

### Faults on 0.4.0

[The independent check](independent-check.md#the-check-of-040) has every run of real processes under faults,
with what each found. It found two ways to exceed a cap, which were then fixed. It found no lost change and no wrong
bill. Several runs missed the floor or held packets too long, most of them while their host was short of CPU.

| run | figure | target | measured |
| --- | --- | --- | --- |
| 96 servers on separate machines, through partitions of zones and power cuts of one and all allocators: `5d0cd46a`, seed 881301 | Promises broken | none | none. The emptiest second had 95.3% |
| | Acknowledged changes lost | none | none of 12,128 |
| | Shortfall in the worst second, when a zone is cut off | 15% | 8.0%. It was **18%** for a cut in one direction, and **31%** as three zones met again |
| `tidegate sim fuzz` on 1,000 new schedules, 840 of them `shapes`, with the policy of `9948a69a` | Schedules that miss the floor, huge trains aside | none | **one**, with a second of 89.5% |

### A cap of 200 Gbps, run by run

    scripts/bench-wire-story --headers-only
    scripts/bench-wire-story --gbps 100

One strict cap is offered 1.25 times as much, in packets of 1,500 bytes, through eight [wire servers](#wire-servers-run-by-run) of one core each.
It moves from four servers to eight. Then one is killed, one freezes and wakes, the leader is killed, the cap is halved, and it moves to two. The hosts
around the wires judge it by what comes out. At 200 Gbps they write and read only the headers, as they cannot copy that much.
These are three runs of `2fc3c496`, with at most 0.6% stolen. Every promise held.

| figure | target | 200 Gbps | again | 100 Gbps, every byte copied |
| --- | --- | --- | --- | --- |
| The fullest second | 101% | 99.86% | 99.85% | 99.84% |
| The emptiest second, from 2 s after each event | 90% | 98.9% | 99.2% | 97.7% |
| The emptiest second as traffic starts | | 86.2% | 94.8% | 92.3% |
| The emptiest second as a server is lost | | 90.2% | 90.0% | 90.5% |
| Back at 90% after the move to eight | 25 ms | **143 ms** | **37 ms** | **54 ms** |
| Back at 90% after a server is lost | 200 ms | **739 ms** | **776 ms** | **704 ms** |
| Shortfall before the cap is halved, faults included | | 2.1% | 1.5% | 1.8% |
| Billed, of what came out | | 99.57% | 99.88% | 99.80% |

The bill has a gap for the killed server, and lacks less than that server's last second.

### 4 Tbps, run by run

    tidegate lab rehearse --out out --workers 3 --region region/cluster.json --listen ADDRESS --allow-plain-http

A [rehearsal](../docs/developers/rehearsal.md) polices packets that its servers **make in memory**, through a move, dead servers, a partition and
the loss of the leader. These are three valid runs of `4cbc3535`, at 612 million packets a second on 52 separate machines. Each **broke the
floor**, and kept the other promises. [The journal](rehearsal.md#4-tbps-again) says where the loss was.

| figure | target | with 14% stolen | with 2.5% | with 2.6% |
| --- | --- | --- | --- | --- |
| The fullest second of a strict cap | 101% | 99.91% | 99.89% | 99.85% |
| The emptiest second of a full cap | 90% | **79.7%** | **70.5%** | **83.9%** |
| Shortfall, faults included | 0.3% | **1.84%** | **1.48%** | **1.64%** |
| Added delay, p99 | 5 ms | **11.5 ms** | **5.2 ms** | **10.2 ms** |

Release 0.2.0 kept every promise on other such machines, and fell short by 0.62%. On one machine, with 12 servers at 200 Gbps, `ece0142d` kept
them all, and fell short by 0.40%.

### The packet path on 0.4.0

    ninja -C build packet_path_bench && build/bin/packet_path_bench

This times the look-up and the policing of a packet on one core, without any socket, beside DPDK's `rte_hash` and
`rte_meter`. The target is to be twice as fast. The figures are nanoseconds a packet, from two runs of `5c4402dd` on a
busy machine. The journal has [the method](packet-path.md#speed), and
[the cause of each miss](workers.md#what-still-misses).

| traffic, among 1.5 million members | tidegate | DPDK | times as fast |
| --- | --- | --- | --- |
| IPv4, spread evenly | 28 to 30 | 63 to 65 | 2.1 to 2.3 |
| IPv6, spread evenly | 34 to 43 | 63 to 76 | **1.8** |
| Members that are prefixes | 48 to 53 | 114 to 137 | 2.4 to 2.6 |
| IPv4 with ten times the members, the best case | 30 to 31 | 106 to 110 | 3.6 |
| The median of all 16 cases | | | 1.9 to 2.0 |

With full caps (`ipv4-overloaded`), three runs of `228e9160` on a busier machine were **1.7**, 2.0 and 2.0 times as fast.
Sampling for [top talkers](../docs/explain.md#top-talkers)
adds 2.1 ns a packet (`talker_bench`). A whole server spends far more in the kernel than in these steps: see
[attached servers](#attached-servers-from-040-on).

`build/bin/workers_bench 1 8 16 uniform thin-slices` times the library on several cores, in millions of packets a
second. This is one run of `114e6b87`, on 18 cores that had no other work.

| traffic | 1 worker | 8 workers | 16 workers |
| --- | --- | --- | --- |
| Spread evenly; the targets are 7 and 13 times one worker | 27.7 | 199, or 7.2 times | 373, or 13.5 times |
| In small slices that have room; the target is 6 times on 8 | 10.1 | 74, or 7.3 times | 123 |

### Kinds of member on 0.4.0

    ninja -C build scopes_bench && build/bin/scopes_bench

Each [form of member](../docs/configuration.md#which-member-wins) that a region uses makes every packet's look-up slower. This
times the look-up of both ends of a packet, among 30,000 groups with 1.5 million scattered addresses. It gives the range
of three runs on a busy machine, each the best of nine rounds.

| the region has | ns a packet |
| --- | --- |
| Only plain IPv4 members | 19 to 24 |
| Only plain IPv6 members | 27 to 28 |
| IPv4, and a default group | 39 to 42 |
| IPv4, with an eighth of the packets exempt | 27 to 33 |
| IPv4, with 100 groups on networks | 31 to 34 |
| IPv4, with a network for each group | 45 to 46 |
| IPv6, with a network for each group | 111 to 126 |

### Attached servers from 0.4.0 on

    sudo scripts/bench-attached

This sends 280,000 packets a second of mixed sizes through an [attached router](../docs/attaching.md) over veth, spread unevenly
over 30,000 groups and 1.5 million members. Full caps are offered 125%. It counts all CPU time of the router's kernel
threads and of the daemon. The figures are nanoseconds for each forwarded packet, from three runs of `5d0cd46a` on three
cores of a busy machine.

| traffic | plain forwarding | policed at tcx | policed at [XDP](../docs/xdp.md) | packets that go to the daemon |
| --- | --- | --- | --- | --- |
| A quarter on one full cap of 160 Mbps | 2,082 (2,589) | 3,456 (4,357) | 1,618 (1,650) | 0% |
| The same in IPv6 | 2,088 (2,151) | 3,734 (4,571) | 1,620 (1,685) | 0% |
| No cap full | 2,310 (2,349) | 3,303 (3,918) | 1,353 (1,681) | 0% |
| All in one group with room | 2,023 (2,078) | 2,813 (2,960) | 1,081 (1,185) | 0% |
| All in one full cap | 2,076 (2,295) | 3,597 (3,614) | 1,539 (1,744) | 0% |

With a quarter of the traffic on 14 full caps of 11 Mbps, no packet went to the daemon, and tcx took **2.3 (3.1)** times the
CPU of plain forwarding. The target is 1.8. Those are three runs near `228e9160` with `"standby": false`, on a busier
machine. The traffic is UDP: [small full caps with TCP](one-policer.md) still send every packet to the daemon.

With the first row's traffic, a relay takes 9,094 ns (11,818), plain forwarding with nftables' `limit` 3,182 (3,325),
and with HTB 5,613 (6,254). Those three ran at lower rates.

| ratio, with the first row's traffic | target | measured |
| --- | --- | --- |
| tcx ÷ plain forwarding | 1.35 at most | **1.66 (1.68)** |
| The same with NAT | 1.2 at most | **1.47 (1.63)** |
| What nftables' `limit` adds ÷ what tcx adds | 2 | **0.90 (0.34)** |
| What HTB adds ÷ what tcx adds | 3.5 | **2.57 (2.07)** |
| A relay ÷ tcx | 4 | **2.42 (2.09)** |
| A relay ÷ XDP | 10 | **5.51 (4.95)** |

Those figures are from before [ports](ports.md), which change them little. At 200,000 packets a second on a
busier machine, with no cap full, tcx ÷ plain forwarding was **1.77 (1.87)**, and 1.98 (2.30) for release 0.5.0.

The first target leaves about 690 ns. The kernel's hooks and the barrier take 390 of those even with programs that do
nothing, and the daemon's tenth of a core is worth 400 at this rate. [The journal](kernel-speed.md) accounts
for the rest.

In three runs of `a8ccc142` on an idle machine, four cores carried **3.33 (3.26)** times as much as one, by the kernel's
time for each packet. On one full cap they carried 3.83 (**3.38**) times as much. The target is 3.5. In one of those
runs the whole full cap went to the daemon, and tcx then took 4.8 times the CPU of plain forwarding.

On the peak workload at true rates, only 1% of packets should go to the daemon. In a simulation with a thirtieth of its
traffic, **3.7 and 8.2%** did, on seeds 90217 and 90218. They came from the run's first 250 ms, thin flows on full caps,
and flows at the edge of their slices.

    tidegate lab generate p --seed SEED --seconds 4 --groups 1500 --rate 125Gbps --cap-scale 1000
    tidegate sim run p --out out --workers 1

### Restarts of an attached server

    sudo python3 tests/network/time_restart.py build/bin/tidegate 30000

This kills, stops and replaces an attached server with 30,000 groups under traffic, and gives the longest time without a
packet. These are the median and the worst of five runs each, on three cores of a busy virtual machine.

| how | a cap with room: target 20 ms | a full cap: target 200 ms |
| --- | --- | --- |
| The daemon is killed, and [its standby](../docs/attaching.md#the-standby) takes over | 16 ms (**31**) | 32 ms (52) |
| It is stopped by a signal | 16 ms (17) | 27 ms (28) |
| [A reload](../docs/attaching.md#restart-and-upgrade), with the stalls of the new process's start, on a full machine | **196 ms (230)** | 200 ms (**235**) |
| A stop, and only then a start, on `5d0cd46a` | | **1.6 s (1.7)** |
| A crash without a standby, and then a start, on `2499d60b` | | **3.0 s (3.8)** |

### Wire servers, run by run

    scripts/bench-wire --seconds 2 --headers-only --threads N [--gbps 42]

This sends packets of 354 bytes on average both ways through a [wire server](../docs/wire.md) that is a `memif` client, among 30,000 groups and 1.5
million members. A quarter are on ten caps that are offered up to 1.5 times as much. The hosts write and read only the headers, which is all that the
wire touches. The figures are millions of packets taken in a second, in three runs of `2fc3c496` with at most 0.2% stolen.

| threads | tidegate | with room in every cap | DPDK's bare forwarding | `rte_sched`, which shares no cap | bare, on tidegate's ports |
| --- | --- | --- | --- | --- | --- |
| 1 | 8.2, 9.7, 9.2 | 12.4, 11.1, 10.8 | 7.6, 9.2, 7.1 | 1.9, 2.3, 1.7 | 30.9, 35.1, 31.7 |
| 4 | 34.3, 34.4, 27.1 | 44.3, 42.6, 35.7 | | | |
| 8 | 57.4, 51.1, 47.0 | 76.3, 66.5, 61.6 | | | |

| measure | target | measured |
| --- | --- | --- |
| Four cores, each way, offered all that they take | 42 Gbps | 48.6, 48.8, **38.4** |
| The same, offered 42 by hosts that make up for no stall over 1 ms | 42 Gbps | **40.4**, **41.5**, **39.3** |
| One core ÷ DPDK's bare forwarding | 0.7 | 1.06 to 1.30 |
| One core ÷ `rte_sched` | 2 | 4.2 to 5.5 |
| Eight cores ÷ one | 7 | 7.0, **5.3**, **5.1** |
| The seconds of a full cap | 90 to 101% | 91.3 to 99.8%, but **52.9%** in one run of eight threads, which is not traced |

DPDK's driver copies each frame twice, and a client of tidegate's copies nothing. The last column is therefore the limit of one core, and policing takes about
80 ns on top of its 30. Groups with room lost 0.01% at most. In an [earlier build](memif.md), beside hosts that copied every byte, four cores took
33 to 40 Gbps each way, and 10 to 18 in the role `server`.

### A full machine before encryption

    scripts/bench guard --against OLD/build/bin/tidegate --seed 56101

[This](../bench/README.md#a-full-machine) offers a whole region on one machine more than its cores can carry. Each cell is
one run of 5 s, and reads *0.6.0 / `c80b8e6f`*, an earlier build of that release. The targets are 90% of the best rate, no
lost lease, no loss for groups with room, and a whole region 1 s after the load.

| of the load that fills the machine | Mbps forwarded | shortfall, % | of groups with room, % | leases lost |
| --- | --- | --- | --- | --- |
| 512 servers: 50% | 1,027 / 1,027 | 0.39 / 0.39 | 0.05 / 0.04 | 0 / 0 |
| 100% | 1,994 / 1,987 | 0.34 / 0.68 | 0.01 / 0.29 | 0 / 0 |
| 150% | 2,931 / 2,890 | 1.8 / 3.1 | **0.75** / 1.1 | 0 / 0 |
| 200% | 3,689 / 3,296 | 7.1 / 17 | **7.7** / 15 | 0 / 24 |
| 300% | 3,873 / 2,923 | 34 / 50 | **31** / 46 | **28** / 639 |
| 50%, and a tenth of the servers get a quarter of their CPU | 941 / 939 | 8.4 / 8.6 | **11** / 11 | **57** / 69 |
| 96 servers with small full caps: 50% | 2,021 / 2,021 | 0.16 / 0.18 | 0.00 / 0.00 | 0 / 0 |
| 100% | 4,081 / 4,069 | 0.47 / 0.57 | 0.00 / 0.03 | 0 / 0 |
| 150% | 6,038 / 5,781 | 2.5 / 4.8 | **0.48** / 2.8 | 0 / 0 |
| 200% | 6,535 / 5,079 | 20 / 37 | **5.9** / 32 | 0 / 0 |
| 300% | **5,817** / 5,846 | 51 / 51 | **29** / 58 | 0 / 0 |
| 50%, with such starved servers | 1,933 / 1,925 | 4.3 / 4.6 | **9.8** / 10 | **4** / 23 |

At 300%, the first region forwards its best rate, and the second **89%** of it. From one second after that load falls to
50%, their worst seconds fall short by 0.28 / 0.61% and 0.47 / 12%. Those runs had no encryption. In one with it, the first region forwarded
only **81%** of its best at 300%, and lost **230** leases. The second forwarded 97%.

In one more run of each build, on seed 561, a flood of 2.2 million packets a second on 64 servers fell short by
3.2 / 20%, and its groups with room by **3.1** / 15%. [The move on 700 servers](no-cliff.md#method) fell short
by 1.6 / 2.2%, and lost **1** / 6 leases.

### Larger regions from 0.4.0 on

**With 1,000 servers, the strict cap holds, but the floor does not.** These are single runs at 4 Gbps with 300,000
groups, on separate machines, from before encryption and [outlines](#the-loss-of-a-zone-with-and-without-outlines). Their hypervisors took up to 55% of a
host's cores, so only two of the three allocators were fit to own shards.
[The journal](shards-on-separate-machines.md#with-one-datagram-for-all-threads) has every run.

| figure | target | 600,000 members: `8528e655`, seed 881103 | 15 million members and 1,920 writes a second: `5d0cd46a`, seed 881104 |
| --- | --- | --- | --- |
| Shortfall | 0.25% | **1.1%**, and 1.8% in a run that was invalid | **2.1%** |
| Added delay of smooth caps, p99 | 10 ms | **76 ms** | **143 ms**, with the faults below |
| The emptiest second of a full cap | 95% | **48%** | **40%** |
| The busiest thread of any allocator | 0.5 cores | no slice thread was over 0.5 | **0.6** |
| Shortfall in the worst second, when a zone is cut off | 2.5% | | **40%** |
| Until that zone's servers are ready again | 5 s | | 1.2 s |
| Until all have leases, after every allocator pauses for 0.5 s | 2 s | | 0.7 s |

Each allocator's network carried 45,000 to 79,000 datagrams a second, which was its limit, so tokens took tens of
milliseconds. The worst hit were small full caps that were spread over hundreds of servers.

    tidegate lab generate s --servers 1000 --groups 10000 --members 20000 --seconds 3 --seed 990101
    tidegate sim run s --out out --delay-ms 1 --jitter-ms 0.2 --slice-threads 8 --allocator-costs --allocator-messages 65000

That simulates such a network on steady hosts, with all traffic starting at once. It falls short by **1.39%**, and by 0.36% in its
last second. The emptiest second has **70%**, and smooth caps wait **176 ms** at p99. A simulated region of 4,000 servers
[missed the floor](concentrators.md#4000-servers) too, and none has been run on this release.

On one machine, 1,000 real servers [fill its 32 cores](thousand-servers.md). These are three runs, on seeds
771101 to 771103. The floor held in only one.

    tidegate lab generate s --servers 1000 --groups 10000 --rate 2Gbps --case move --seconds 15

| figure | target | measured |
| --- | --- | --- |
| Shortfall | 0.5% | **4.6% (6.8)** |
| Added delay of smooth caps, p99 | 20 ms | **217 ms (229)** |
| Leases lost | 0 | **31 (423)** |

### The loss of a zone, with and without outlines

    tidegate lab generate z --servers 1000 --groups 10000 --members 20000 --case zone-failure --seconds 5 --seed SEED
    tidegate sim run z --out out --delay-ms 1 --jitter-ms 0.2      # or: tidegate lab run z --out out

A third of the servers and one of three allocators fall silent in the middle of a second, and their flows move 50 ms
later. The figures are the shortfall of `89c5e122`, with that of `81eef045`, which has no
[outlines](../docs/developers/slices.md#a-new-owner), after the slash. The simulated rows are the medians of seeds 564101 to
564103, with the worst in brackets. The real ones give both of two runs, in which the host took at most 0.5% of the CPU.

| region | that second; target 2.5% | the next; target 0.5% |
| --- | --- | --- |
| 96 simulated servers | 1.4 (2.1) / 2.9 (6.4) | 0.09 (0.11) / 0.93 (2.2) |
| 1,000 simulated servers | 1.6 (2.5) / 7.3 (7.8) | 0.12 (0.13) / 1.5 (1.5) |
| 96 real servers, 30,000 groups and 60,000 members, for 6 s; seeds 564202 and 564203 | **3.5, 3.4** / 6.4, 5.9 | 0.23, 0.18 / 3.0, 2.9 |
| 500 real servers, 15,000 groups, 75,000 members and 2.2 Gbps, for 11 s; seeds 564302 and 564303 | **7.3, 6.4** / 9.6, 11.5 | **2.2, 2.1** / 2.7, 4.6 |

What is left grows with the traffic of the dead allocator's full caps, whose pools stay closed for 200 ms. The scenarios
of the third row lose **3.9 and 2.9%** in the simulator too. No strict cap was exceeded.

In the last row the zone starts again 3 s later. Those whole runs fell short by **3.8 and
5.6%** / 5.0 and 7.3%, against a target of 2.5%, and all **missed the floor**. Their worst seconds, of 13 and 27%, came as
168 processes started on the one machine.

An allocator that dies alone costs **0.74%** of that second, against a target of 0.3%, in one simulated run of 96 servers.
Its full caps stand still for the 75 ms in which the others [wait for it](outlines.md#an-allocators-death-alone).

### Small full caps from 0.4.0 on

A small cap that is full on several servers asks its owner for nearly every packet, so such caps are what loads the
allocators. In these runs the caps are of 1 to 5 Mbps, and three in ten have random packets on eight servers. All start
at once, on three allocators.

| figure | target | 2,000 caps on 16 servers: `bbc37edf`, seeds 562201 to 562203 | the same on 0.3.0 | 10,000 caps among a million, on 96 servers and separate machines: two runs of `c076d366`, nearly, on seed 990402 |
| --- | --- | --- | --- | --- |
| The emptiest second of a full cap | 90% | 94.8% (93.6) | 37% (7) | **13 and 9%** |
| Shortfall | 0.5% | **0.51% (0.64)** | 4.6% (5.2) | **5.1 and 3.3%** |
| Added delay of smooth caps, p99 | | 19 to 20 ms | 254 to 270 ms | 213 and 139 ms |
| Asks a second | | 241,000 | 471,000 to 501,000 | |

In those two runs, the servers' hosts lost a median of 13 and 10% of their time, and the worst 57 and 55%. The allocators' hosts
lost 1 to 5%, and then 5 to 31%. The first run held 4 packets for over 300 ms. Simulated, 1,000 such caps lose 0.65% on
steady hosts, and 0.97% with [stalls of up to 50 ms](concentrators.md#stalls-in-the-simulator).

Floods of 3 to 25 times their caps should cost other customers nothing. These are
[single runs](prompt-tokens.md#floods) of `ece0142d`, on 96 servers:

| customers flooded at once | the emptiest second of two others' full caps; target 90% | loss of groups under their caps; target 0.01% |
| --- | --- | --- |
| 400 | 97% | 0 |
| 700 | 92% | 0.008% |
| 1,000, which fills the machine, so the run is invalid | **17%**, and 5 to 85% in three more runs | **3.2%** |
| The same on `bbc37edf` | **55%**, where 0.3.0 had 2% | **1.3%**, where 0.3.0 lost 28% |

Two benchmarks time the allocators alone ([method](../bench/README.md#the-allocators)):

| figure | target | measured |
| --- | --- | --- |
| `scripts/bench owner`: the time for an ask, at 29 to a datagram, on a busy machine | 4 times the least possible | 2.6 µs (3.4), or **18 to 21** times. It goes on [cache misses](cheap-asks.md#with-24-shards) |
| `scripts/bench shards`: the most asks a second that keep the floor, on 8 threads (`cb8034df`) | 6 times one thread's | 3.6 million (3.0), or **4.8 (4.7)** times. The benchmark's servers were nearly full too |
| The same on 6 allocators of one thread, in one run | 1.8 times that of 3 | **1.74** times |

### Sizing on 0.4.0

| region | an allocator's memory | a server's memory |
| --- | --- | --- |
| Six servers and few groups, after 47 minutes of faults and over 200,000 changes | 181 MB | 45 MB |
| The reference region, in a run of 16 s | 153 MB | 65 MB |
| 1,000 servers, 300,000 groups and 15 million members | 875 MB | 183 MB |

[The peak](#the-peak-on-040) has the allocators' CPU and the control traffic, [the most groups](#the-most-groups-on-040) has the memory
of a full region, and an attached server needs [kernel memory](../docs/attaching.md#what-it-needs) too.

- A server also needs [cores for its packets](../docs/network.md#packet-rate).
- During an import, every node holds its groups twice. At the switch, an allocator briefly copies those that changed.
- A starting server loads the whole table from an allocator, so a cold start sends that N times. A change of the roster
  sends only the servers that it touches.
- An allocator's disk holds [its log and snapshot](../docs/developers/storage.md#files), and 100 days of usage. A server's holds up to
  2 GiB of detail for `explain`.

### Commands from 0.4.0 on

These are wall times from start to exit, in three runs of `5c4402dd`. Eight servers and three allocators shared two
cores of a busy machine, with no traffic and the reference region's 30,000 groups. `bench/admin_bench.cpp` times more
commands, at any size.

| command | time |
| --- | --- |
| `status` | 19 ms (20) |
| `group set --wait`, for which the promise is 2 s | 120 ms (126) |
| `explain` | 0.18 s (0.18) |
| `usage --csv`, of one interval | 0.49 s (0.51) |
| `export` | 0.32 s (0.34) |
| `backup`, of 9.7 MB | 0.10 s (0.11) |
| `import --wait`, into an empty region | 6.5 s (6.5) |

With three allocators and two servers on two cores, and no traffic, a boost or a suspension is saved in 3 to 5 ms, among
30,000 groups and among 1.2 million. A boost's end binds about 100 ms after its time. One client adds 355 to 396 single
addresses a second to a group of 2,000, and 221 to 267 to one of 190,000.

In such a region, with a [quota](../docs/quotas.md) on each of 30,000 or 1.2 million groups, the lower cap is saved 0.5 to 1.3 s after the last byte, and
the last of 5,000 at once after 1.4 s. A top-up takes 4 to 5 ms. [A customer's call](../docs/customer-tokens.md) takes about 3 ms more than the operator's.

### The most groups on 0.4.0

    scripts/bench-size --servers 3

This fills a region with 1,200,000 groups and 15 million members, while [two other customers](#the-largest-calls-on-040) offer
twice their caps. Three servers, three allocators and the traffic shared four cores of a busy machine. Where a cell has
two figures, the first is from just before `abca9694`, and the second from `28bdb0f3` on a busier machine.

| step | time | the emptiest second of those two customers |
| --- | --- | --- |
| Import into an empty region | 60 and 113 s | 94.2 and 93.6% |
| Import new caps for all | 66 and 123 s | 97.5 and 96.2% |
| Restore | 71 and 101 s | 98.2 and 94.7% |
| Export | 4.0 and 4.8 s | 97.2 and 99.0% |
| Backup | 0.6 and 0.9 s | 99.5 and 99.0% |
| 2,000 changes of caps a second, for 10 s | both runs kept up | 99.2 and 97.8% |
| One more group is refused | 46 and 14 ms | 99.0 and 98.9% |
| A server restarts | 4.5 s | 99.1% |
| An allocator restarts | 4.3 s, or 5.7 s on an empty disk | 99.2% |
| An allocator is killed, and the others take its shards | | 99.3% |
| All nodes start cold | 8.2 s | traffic stops |

No lease was lost but in the cold start. In the second run, the allocator that took the restore stalled for about 0.3 s
at its end, and the others took its shards. The times are
[far above the hardware's limits](million-groups.md#the-limits-of-the-hardware).

| private memory, with traffic in two groups | 300,000 groups | 1,200,000 groups |
| --- | --- | --- |
| A server with one thread | 153 MB | 233 MB |
| A server with two workers | not measured | 389 MB |
| An allocator after the first import | 744 MB | 1.5 GB, and 2.3 GB after two more |

A server's counters add about 0.6 kB for each group that has had packets there, and half that again for each further
worker. An allocator's [record of changes](server-memory.md#allocators) adds about 110 MB over its first
200,000 changes.

### The largest calls on 0.4.0

    scripts/bench-limits --servers 3 --groups 30000

This makes the largest calls that the [limits](../docs/limits.md) allow, while two other customers offer twice their caps. One
has thin traffic that needs tokens, and the other has dense traffic and slices. The table gives each one's emptiest
second, which should be 98% or more. It is one run of `5c4402dd`, in which all six nodes, the traffic and the callers
shared two cores of a busy machine.

| call | thin | dense | time |
| --- | --- | --- | --- |
| None | 99.6% | 99.5% | |
| Import 30,000 groups of 50 members | 98.7% | 98.8% | 3.5 s |
| `PUT` 200,000 scattered IPv6 prefixes | 99.1% | 99.2% | 0.9 s |
| Replace them | **97.8%** | **96.9%** | 1.1 s |
| 24 such `PUT`s at once, of which two were saved and the rest got 429 or 503 | **95.7%** | **93.2%** | 5.5 s |
| 600 readers of that group | **95.5%** | **96.7%** | 6.2 s |
| Delete it | **96.7%** | **97.1%** | 0.5 s |
| Import 100,000 ceilings | **96.4%** | **97.9%** | 4.6 s |
| Restore a backup | 98.2% | 98.8% | 7.2 s |
| A server with an empty disk loads the table | 98.8% | 99.1% | 1.5 s |

No call cost a lease, or held an allocator's event loop for over 8 ms.

A server needs about 0.15 s of a core, within a second, to follow the largest `PUT`. Otherwise it is without a lease
until it has caught up. Servers that share a machine need that
[all at once](bugs/large-write-starves-shared-cores.md). Past about 700 MB, a server's table takes over 2 s
to grow for such a `PUT`.

### Rates and events on 0.4.0

    scripts/bench-watch --groups 1200000

Three servers, three allocators, the sender and a Python reader shared three cores of a busy machine, and 30,000 groups
had traffic. Each column is one run of `5f98ac1`.

| | target | among 30,000 groups | among 1,200,000 |
| --- | --- | --- | --- |
| Listing all 30,000 rates from one allocator | 2 s | 0.35 s (0.36) | 0.48 s (0.53) |
| The same, with each page from another allocator | 2 s | 0.43 s (0.46) | 0.47 s (0.49) |
| `provider_drops` events during 32 listings, 16 at a time | 0 | 0 | 0 |
| From a write's start to its event at a waiting reader | | 5 ms | 29 ms |
| The same for the last of 500 readers | | 311 ms | 377 ms |
| Reading the events of one server's stall | | 8,846 in 0.11 s | 20,941 in 0.12 s |
| A write at rest | | 3.3 ms (9) | 3.6 ms (59) |
| A write while those events are being saved | | 3.9 ms (32) | 3.7 ms (756) |

`build/bin/rates_bench 96 30000 4 100` gives the cost in larger fleets, from made-up records and with no network, in
three runs. The leader does the work of the last column every second, to find the caps that are full.

| servers | busy groups | servers for each cap | caps with drops | CPU of one listing: allocator, each server | its bytes | CPU for events: leader, each server |
| --- | --- | --- | --- | --- | --- | --- |
| 96 | 30,000 | 4 | 100 | 82 ms (86), 0.6 ms | 1.3 MB | 1 ms, 0.4 ms (0.6) |
| 96 | 30,000 | 96 | 10,000 | 280 ms (393), 8 ms (10) | 17 MB | 106 ms (115), 10 ms |
| 1,000 | 1,200,000 | 2 | 100 | 2.4 s (2.8), 1.6 ms | 33 MB | 14 ms (17), 1 ms |

### Upgrading from 0.3.0

[The changelog's upgrade](../CHANGELOG.md) was followed once, to `971062a4`, on two servers and three allocators with
3,000 groups, under traffic. Capped traffic stopped for 1.6 s. No second exceeded 100.2% of a cap, and the bills matched
the packets to the byte.
