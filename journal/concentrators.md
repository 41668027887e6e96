# Concentrators

**They were [removed](#removal) before any release had them.** `7a1c2e54` is the last commit with their code.

## The problem

On [separate machines](shards-on-separate-machines.md), 1,000 servers filled each allocator's network with 45,000 to 79,000
datagrams a second. The [frame gap](frame-gap.md) then stays near 35 ms, and every token waits for it. An earlier study in the
simulator found that a gap of one round trip and plans 5 ms apart would meet the targets, but need 185,000 datagrams a second.
A tree of cells gained no more than a server that only packs its neighbours' datagrams.

## The design

- **Carrying** is in every transport (`wire/joiner`). A datagram is sealed for its receiver, and rides as a passenger in
  another. A concentrator remembers nobody and can read nothing, so no proof changes. Heartbeats never take this way.
- **The server chooses** (`session/concentrators`), and the allocator answers by the way that it last heard. The roster, sorted
  by zone and number, is cut into 12 cells. Each has three candidates for each allocator.
- **A late answer starts a race** of probes through all three. The server takes the first in order that is back within 6 ms of
  the quickest, and sends its open frames again. A frame's second repeat goes directly, whatever the probes say.
- **The gap** through a concentrator is one round trip, at least 2 ms. Beyond 10 ms it grows four times as fast.
- **Plans** of one cap are at most 5 ms apart, plus four times the owner's backlog. That changes nothing under 250 servers.

## What was tried

Simulated: 1,000 servers at peak on 10,000 groups for 3 s, seed 990101, a round trip of 2.2 ms, and 65,000 datagrams a second for
each allocator. All traffic starts at once. Each row is one run.

| allocators' code | design | shortfall, % | by second | emptiest second, % | p99, ms | an allocator's datagrams |
| --- | --- | --- | --- | --- | --- | --- |
| Takes no time | Before | 0.96 | 1.49, 1.01, 0.38 | 74.7 | 148 | |
| | Go direct on any doubt | 0.21 | 0.43, 0.13, 0.07 | 96.9 | 17 | 24,800 |
| Half its measured time, on a full machine | Before | 1.31 | 2.25, 1.26, 0.43 | 85.2 | 188 | |
| | Go direct on any doubt | 2.79 | 6.98, 0.70, 0.66 | 92.9 | 184 | 29,600 |
| `--allocator-costs` | Before | 1.39 | 2.66, 1.15, 0.36 | 70.4 | 176 | 56,100 |
| | Races, only while the allocator is crowded | 2.75 | 6.19, 1.53, 0.53 | 90.6 | 205 | 32,300 |
| | The same with quick plans (`932e8603`, nearly) | 2.94 | 6.84, 1.14, 0.82 | 92.8 | 201 | 32,200 |
| | **Races, from 768 servers on** (`ce394ba4`, nearly) | 0.57 | 1.20, 0.36, 0.14 | 95.5 | 205 | 23,800 |

**Going direct on any doubt was wrong,** and was not committed. A busy allocator looks like a dead concentrator, so the whole
fleet took the dearest way just when it could least be afforded. 4,000 servers then lost their leases within 0.4 s. A race tells
the two apart, since a busy allocator delays all ways alike.

**Always using them hurt on one machine.** From 229 servers on, on 32 cores, seeds 990200 to 990202:

| shortfall, % | before | with concentrators |
| --- | --- | --- |
| 300 servers at 1.5 Gbps | 0.32, 0.26, 0.29 | 0.74, 0.50, 0.63 |
| 700 servers at 2.2 Gbps | 3.25, 2.80, 1.15 | 4.74, 3.16, 1.46 |

There the extra hop takes scarce CPU, and a concentrator [rested](thousand-servers.md#rests) like any server. It now rests for
0.5 ms at most; that was not measured by itself.

**Using them only under load failed too.** The switch came with the step of load, and 30,000 probes a second joined a network that
was full. It took 0.6 s. So the roster's size decides: a cell needs 64 servers.

**On a slow path they only add delay.** With up to 5 ms of jitter each way, a full cap on 800 servers lost 2.3%, where its test
allows 1.8. A server now goes direct while its heartbeats usually take over 5 ms, unless the path also loses.

Quick plans showed no gain by themselves in any run here. They are kept on the study's evidence, for 4,000 servers.

## Separate machines

One machine of 32 cores is full at 700 servers, and there an allocator's network is never the limit. So three questions needed
more: whether each change gains, whether lost concentrators cost a lease, and what the full region does. 24 hosts of 8 cores
carry the servers, and each allocator and the lab has one more.

**The hosts' stolen time was larger than any change.** It came with the load, and moved from host to host between runs. These
are 12 s on 20 hosts, with 600,000 members and seed 990301, on the design that used concentrators only under load:

| | shortfall, % | p99, ms | datagrams from each allocator, thousands | stolen, %: allocators; servers' median and worst |
| --- | --- | --- | --- | --- |
| Before | 1.74 | 129 | 45, 20, 54 | 4, 38, 3; 10 and 44 |
| Quick plans | 0.65 | 88 | 45, 54, 43 | 1, 4, 10; 4 and 29 |
| Concentrators | 0.60 | 113 | 35, 36, 27 | 2, 3, 7; 9 and 42 |
| Both, twice | 0.61, 1.15 | 123, 143 | 36, 39, 34 in the second | 3 to 12; 7 and 54, then 13 and 51 |

So concentrators took a quarter off the datagrams, and **no gain in shortfall could be shown.** A concentrator on a host that
stalls passes the stall to its cell.

A second set ran `c076d366`, nearly, at 4 Gbps with 300,000 groups and 15 million members, on seed 990401. The peak fell short by 2.5%, with a p99 of
180 ms and an emptiest second of 32%. A zone's loss cost 16% of its second and 7% of the next. Stolen time of each server host there, in %:

| run | |
| --- | --- |
| Peak | 44, 9, 28, 15, 20, 6, 24, 16, 4, 1, 2, 12, 40, 7, 58, 20, 14, 8, 36, 6, 3, 60, 16, 14 |
| Concentrators pause | 46, 11, 5, 8, 1, 2, 47, 6, 20, 2, 20, 28, 23, 2, 26, 19, 46, 13, 5, 6, 0, 17, 18, 62 |
| A zone's loss | 36, 1, 20, 11, 34, 15, 24, 2, 44, 31, 5, 13, 65, 63, 51, 32, 76, 14, 66, 19, 8, 2, 15, 8 |
| Small caps, first | 43, 19, 8, 9, 10, 23, 57, 14, 26, 22, 15, 10, 7, 1, 14, 2, 13, 18, 22, 9, 0, 5, 6, 39 |
| Small caps, second | 32, 27, 17, 10, 6, 24, 55, 3, 7, 2, 9, 15, 2, 9, 43, 1, 38, 3, 29, 17, 18, 2, 4, 3 |

- At peak the allocators sent 43,000 to 57,000 packets a second, the feed's TCP included. Servers on starved hosts should go
  direct by the rule above, but how many did was not counted. One allocator lost its shards in the first second, which fell
  short by 26%.
- All 36 first candidates were paused at once. That second fell short by 2.0%, their own 3.6% of the servers included, and its
  neighbours by 1.2 and 0.8%. No other server lost its lease, but for 11 on the host that had lost 62% of its cores. Eight of
  those came before the pause.
- In the first run of small caps, one allocator did nearly all the work, on 5.2 cores. In the second, two did.

### Stalls in the simulator

A thread of real-time priority on one core of each host recorded every oversleep of 3 ms or more. The simulator then paused each
host's servers at those times, for three seconds of the peak run. That leaves out the allocators' stalls, and takes one core's
stall for the whole host's. With `--allocator-costs`, one run each:

| | shortfall by second, % | emptiest second, % |
| --- | --- | --- |
| 1,000 servers on steady hosts | 1.20, 0.36, 0.14 | 95.5 |
| With the recorded stalls | 2.24, 1.70, 1.47 | not scored |
| Every node stalls for up to 100 ms once a second | 14.1, 1.75, 1.01 | 84.8 |
| The real run, after its first two seconds | 0.5 to 2.2 | 32 |
| 1,000 small full caps on 96 servers, seed 990403 | 1.00, 0.69, 0.53, 0.39 | 93.6 |
| The same with stalls of up to 50 ms | 1.13, 0.71, 1.11, 0.92 | 81.6 |

So stalls are enough to explain the peak's steady shortfall. The first second's loss and the p99 are the product's, at least in
part, as they show on steady hosts too. For small caps, stalls of that length explain under half of the real 2 to 4%, and not the
seconds of 9%. All 10,000 were not simulated.

## 4,000 servers

1,000 groups for 2 s, seed 990102, three allocators with `--allocator-costs --slice-threads 8`, and no limit on the network. The
strict cap held, but **the floor and the target of 0.5% are missed:** the two seconds fell short by 23% and 13%, and the emptiest
had 63%. With a race for every slow round trip it was 51% and 4.5%, as probes were two thirds of all datagrams.

The first second has 675,000 grants, since each cap that gets busy recalls a default slice from every server. An allocator also
answers 40,000 heartbeats a second. Nine allocators and longer runs were not tried: this one takes 13 GB and several minutes.

## On one full machine

    tidegate lab generate s --servers 1000 --groups 15000 --members 75000 --rate 1500Mbps --case move --seconds 8 --seed SEED

Each pair of builds ran in turn on 32 quiet cores, with seeds from 56311. No cap was passed, and every run broke the floor.

| build | shortfall, % | leases lost |
| --- | --- | --- |
| `4cbc3535`, with neither concentrators nor encryption | 2.8, 3.0 | 0, 1 |
| `5318af85`, beside that | 8.0, 6.7 | 60, 6 |
| `5318af85` again | 6.9, 8.3, 5.7 | 74, 19, 49 |
| The same, with `cell_of()` made to return no cell | 3.2, 3.0, 3.0 | 23, 0, 12 |

**So concentrators more than double the loss there,** and they have shown no gain in shortfall on separate machines either. The likely cause is that a whole cell waits
whenever its concentrator waits for a core. This was measured too late to change the code and test it again. Either a server must leave a concentrator that is slower than the direct
path, or they should go. The last row suggests that something else, such as encryption, costs leases too.

## Removal

They gained only in the simulator: 0.57% against 1.39% on 1,000 servers, and a floor that held. Real regions showed a loss on one machine and no gain on many.
A server that waits for a core is a bad hop for a whole cell, and no simulated server waited. A passenger also has its own seal, stamp and frame fields, and crosses
two hops, so control traffic rose from 37 to 99 MB/s. Quick plans went with them, having shown no gain by themselves.

Whoever tries again should put the hop on a machine that forwards no packets, and measure on hosts that steal nothing. Two leads need no hop: one message for many
servers to recall the default slices, and one stream for each link.
