# An independent check of the promises

The simulator and the lab share one auditor, so one misreading of a promise would pass both. `tests/promises` was written
afresh by a model that wrote none of the product and read none of its code, the auditor's included. It uses only the
outside interface. [The docs](../docs/checking.md) say how to run it.

## What is promised

| promise | checked |
| --- | --- |
| Strict: at most the cap + 1% in any second, for each group and direction, through crashes, pauses and partitions | yes |
| Loose: any excess ends within 3 s | yes |
| A server without a lease forwards at most cap ÷ N | yes |
| An acknowledged change is saved, and never rolled back | yes, with old disks, empty disks and losses of power |
| A change of cap, mode or member binds every reachable server within 2 s | yes, by packets |
| Steady demand above the cap gets 90% within 2 s, given a majority and more than K reachable servers | yes |
| Full service within 2 s of one of two dead replicas' return | yes, as that floor |
| Without a majority, each connected server gets 90% of cap ÷ N, less one packet a second | yes |
| Any replica answers any call; reads are never stale; `If-Match` and `Idempotency-Key` work | yes |
| Datagrams go on unchanged, once and in order | yes |
| A wall clock's step changes nothing | yes |
| A packet that one of its two buckets refuses is charged to neither | no: only the tighter group's floor and both caps |
| Fleet changes, imports, backups, shadow mode, full and corrupt disks, two processes with one identity, hostile bytes, a majority lost for ten minutes | no |

`test_doctored.py` shows each check failing on a spoilt record (all but *room under the cap*), and passing on a sound one.

## Findings

| | what broke | seen at | state |
| --- | --- | --- | --- |
| 1 | **The floor, 0% for about 4 s in the whole region.** The leader's paths had 100 to 200 ms of delay each way and 30% loss. It kept its leadership, and the servers stayed leased and ready. `--scripted --servers 96 --seed 2`, at 156.5 s | a7d7766 | Since 89cb5e5 a slow leader hands over. Two runs of that fault on 96 servers at c1d5e7a held |
| 2 | **The floor, 83.7%.** Four of eight servers woke from a 6 s pause. One of them kept an outsize share for over 2 s. `--seed 15 --seconds 240`, at 28.7 s | dc334c6 | Since e973906 a stall's backlog is forgotten. Four runs of those faults at c1d5e7a gave 98.8% or more |
| 3 | **90% of cap ÷ N without a majority, on thin shares.** A 10 Mbps cap gave 89.1% on 24 servers, 89.9% on 48 and 76.8% on 96, with the one packet allowed for. Mixed sizes are worst; Poisson arrivals gave 86.0%. At 96 servers a share is 9 packets a second, so the longest hold, about 270 ms, is under three packets | 4ea5478 on | **Open** at c1d5e7a: `--scripted --servers 96 --seed 2` |
| 4 | Packets between two groups were reordered, mostly just after a repair | 4ea5478 | Addressed by 63a62e4; seen in no valid run after 4ea5478 |
| 5 | An address's packets overtake its own held ones when it changes group: up to 1,686 in a run | 4ea5478 on | Fixed: those held packets are dropped at the change |

Two checks were narrowed after they failed:

- **Order while an address changes group.** That was wrong: a server may hold packets only in order. The check is whole again, and a scripted run of 4.2 million packets passed it.
- **A server that starts while the majority is lost** forwards nothing until its first lease, and counts against K. That stands. The promise is an upper
  bound, and such a server cannot be trusted with more: it has no configuration on disk, and may have been counted as knowing of a cap cut that its peers lack.

No run broke the strict cap, the loose limit, the limit of cap ÷ N, linearizability or a saved change.

## On one machine

Each run had an otherwise idle 8-core virtual machine, and all were valid. The last column leaves out finding 5.

| commit | runs | servers | traffic | worst strict second | longest excess | floor | lost-majority floor | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4ea5478 | 2 scripted, 6 random | 4 to 24 | 27 min | 100.80% | 1.29 s | 90.2% | 89.1% | 3, 4 |
| dc334c6 | 8 random | 4 to 96 | 32 min | 100.80% | 1.34 s | 83.7% | 82.9% | 2, 3 |
| 92293ae | 1 random | 8 | 50 s | 100.66% | 1.30 s | 98.6% | unscored | |
| a7d7766 | 2 scripted, 2 random | 8 to 96 | 11.5 min | 100.80% | 1.24 s | 0% | 78.3% | 1, 3 |
| eb5817e | 4 random | 12 to 96 | 8 min | 100.80% | 1.09 s | 91.0% | 76.8% | 3 |
| c1d5e7a | 3 scripted, 5 random | 8 and 96 | 15 min | 100.80% | 1.22 s | 92.4% | 78.3% | 3 |
| 421db18, on a shared 32-core machine | 1 scripted, 1 random | 8 | 7.5 min | 100.72% | 1.23 s | 90.5% | 96.1% | |

## Three allocators and eight servers on separate machines

Two-core virtual machines, joined by tunnels with an MTU of 1,500. A loss of power drops unsynced writes, and hit one
allocator, all three, or all eleven nodes. Departures were known to within 2.5 ms at the median and 5.6 ms at p99.

| commit | faults | writes acknowledged | lost | worst strict second | floor | findings |
| --- | --- | --- | --- | --- | --- | --- |
| 4ea5478 | 45 losses of power in 215 s | 34,032 | 0 | 100.66% | 97.6% | 5 |
| 92293ae | 8 partitions (two of them one-way), 3 pauses, each node's wall clock stepped an hour ahead and an hour behind, 5 losses of power | 21,100 | 0 | 100.70% | 98.5% | 5 |

A first attempt at the second row was invalid. The checker's own setup was refused, because the earlier run had left an
address in another group, and it then charged that address to the wrong one. It now sets up in an order that works, and
stops if it cannot.

## 96 servers and three allocators, each on its own machine

At a7d7766, with two cores for a server, four for an allocator, and an MTU of 9,200. One 8-core machine outside the zones
sent and received all traffic. Its tunnel could not carry the peak workload: with 400 Mbps offered the delay varied by
23 ms, over the lab's limit of 10. The highest valid rate tried was 200 Mbps, about a twentieth of the peak, so these runs
say nothing about cost at peak.

The lab's runs had 30,000 groups and 1.5 million addresses, and a group offered 1.5 times its cap that moved between 4 and 90
servers every 3 s. Eight servers lost power for 12 s, and later a third of the fleet was cut off with an allocator for 12 s.
Tunnels are slower than a real network, and the processors differ by up to a factor of two.

| zones | tool | offered | verdict | worst strict second | floor | 4 to 90, median | shortfall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| one | lab | 200 Mbps | every promise held; delay varied by 9 ms | 100.23% | 97.6% | 96 ms | 2.0% |
| three, 2 ms round trips | lab | 200 Mbps | **invalid**: delay varied by 13 ms | 100.26% | 98.2% | 91 ms | 2.9% |
| three | lab | 100 Mbps | **invalid**: 11 ms | 100.26% | 97.5% | 61 ms | 3.4% |
| three | this checker, with its 8 groups and two partitions | about 190 Mbps | every promise held; departures known to 5 ms at the median, 12 ms at p99 | 100.58% | 93.6% | | |

Each lab run shows a recovery of over 2 s in the 10 s after the rack's return. The likely cause is the scoring: the lab cannot
see remote servers become ready, so it leaves out their packets for 10 s, while one's log shows it ready after 1 s. That would
inflate the shortfall too.

CPU was measured outside the machines over about half a minute, tunnels included. Memory there was 3 to 4% at the median.

| | one zone, 200 Mbps | three zones, 200 Mbps |
| --- | --- | --- |
| the median machine, a server | 7% of 2 cores | 11% of 2 cores |
| the busiest allocator | 26% of 4 cores | 32% of 4 cores |
| peak resident memory, from `/proc` | allocators 157 to 241 MB, after four imports | one server, 43 MB |
