# Figures of earlier releases

> **Superseded** by [the current figures](../docs/performance.md). The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

[The last section](#from-020-to-the-making-of-040) has figures of later commits. The manual carried all others for 0.1.0, until the core was replaced. They describe the old core, or older code round it, and are kept for comparison with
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
