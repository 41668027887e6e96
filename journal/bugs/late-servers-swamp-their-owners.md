# late-servers-swamp-their-owners: a cloud's ordinary traffic collapsed

**Found by** a reviewer of 0.4.0 (a model). It was a regression from 0.3.0.

**How it showed.** 96 servers and three allocators shared 32 cores with the lab. Of 100,000 groups, mostly of 1 to 10 Mbps and with 16,000 ceilings, 900 were full, with one to ten downloads each.
2,000 short flows began each second, and three gigabit groups moved between servers. With no fault, a fifth to a third too much was dropped, also from groups under half their caps.

**Where the packets went.** All that the lab called lost by its harness had overflowed the servers' own sockets. Far more, 10 to 15% of all packets, were paid for and then missed their batch's deadline.
The servers were waiting for a core for 85% of the time, while the allocators' 27 slice threads took 11 to 14 cores. Three cores are enough for this traffic, as the run on one thread each shows below.

**Cause.** A loop, which one busy moment starts.

1. A busy cap recalls its default slices, and so counts all 96 servers among its claimants.
2. Each time that a server's answer was late, and again when it came, the owner planned every cap that counted that server. That was every busy cap of the region.
3. A server that was late often enough to flap got an empty claim in each of those caps. So each plan walked 96 claims, and not the five that had traffic.
4. The shards spread over all threads, which had raised themselves to niceness -10, ahead of servers that were started as the allocator was. So more servers were late.

0.3.0 had one thread in each allocator, which could not take the servers' cores.

**Fix.**

- A change of a server's reach plans only the caps in which it has an open claim. A server that can get no tokens still needs a slice of each.
- A server that flaps gets no empty claims. A pool looks up whether it flaps when it asks.
- Only the receiving thread raises itself. The other slice threads keep the priority that their process was started with. The packaged units start all nodes at -10, so nothing changes under them.
- The lab's verdict says how many of the lost packets overflowed servers' sockets, and who had the CPU. Such a run is still invalid, as a machine that is too small looks the same.

**Tests.** `LateServer.*`, `RealSliceThreads.AllButOneKeepTheirPriority`, `Verdict.SaysWhatOverflowedTheServersOwnSockets`.

## On real processes

Runs of 12 s on 32 cores that ran nothing else, old and new in turn. Seed 1 has 744,000 packets a second. Seeds 2 to 4 have nine tenths of the groups and flows, and about 665,000.
Each cell reads *0.4.0 / fixed*. In this first form of the fix, no slice thread was raised.

| seed | shortfall, % | of groups under half their caps, % | the emptiest second, % | lost at sockets, % | allocators' CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 37.9 / 1.7 | 29.8 / 0.29 | 0 / **71** | 0.55 / 0 | 162 / 68 |
| 2 | 0.9 / 0.6 | 0.11 / 0.02 | 83 / **88** | 0 / 0 | 74 / 66 |
| 3 | 17.3 / 0.9 | 10.3 / 0.04 | 0 / **83** | 0 / 0 | 153 / 67 |
| 4 | 21.8 / 1.3 | 13.7 / 0.13 | 0 / **72** | 0.51 / 0 | 157 / 67 |

Three more runs of 0.4.0 on seed 1 fell short by 32 to 35%. Three of 0.3.0, whose lab sends only UDP, fell short by 11 to 16%. These are single runs on seed 1:

| change | shortfall, % | the emptiest second, % | allocators' CPU, s |
| --- | --- | --- | --- |
| None | 37.2 | 0 | 157 |
| Fewer and smaller plans alone | 5.4 | 21 | 81 |
| The priority alone | 1.8 | 61 | 74 |
| Both | 1.7 | 71 | 68 |
| Both, and the lab's allocators get no session of their own | 2.2 | 36 | 45 |
| Both, and one slice thread for each allocator | 1.1 | 78 | 39 |

The last was not kept: that thread is full, so an allocator with cores of its own needs more.

With no thread raised, [the peak](../floor-costs.md#the-fixes-after-040) lost 0.03 points. Raising the receiving thread alone won most of that back, and did better here too, so that is the final form.
Each cell reads *none raised / final*.

| seed | shortfall, % | of groups under half their caps, % | the emptiest second, % | promises broken |
| --- | --- | --- | --- | --- |
| 1 | 1.42 / 0.87 | 0.26 / 0.08 | 71 / **83** | 260 / **65** |
| 3 | 0.53 / 0.51 | 0.03 / 0.02 | 78 / **85** | 9 / **6** |
| 4 | 0.76 / 0.67 | 0.04 / 0.03 | 77 / **80** | 24 / **31** |

## Still open

The machine is still 90% busy, and its servers wait for a core half of the time. So some of the 900 full caps still miss the floor, as above. Those misses were not traced one by one.
With seven tenths of the load, every promise held even before the fix. `FloorKnownIssue.ServersThatKeepWaitingForACore` shows such a miss.

A batch has one deadline, that of its earliest token. A server that loses its core in the middle of one therefore drops other groups' packets too: 0.06 to 0.24% of all packets missed a deadline in the final runs.
That is [mended](one-old-token-costs-a-batch.md), and all slice threads are now [raised again](../no-cliff.md#the-second-round).
