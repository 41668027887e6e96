# A faster packet path, and several threads

> **Partly superseded:** [workers](workers.md) replaced the threads that share a lock.

All figures are from a 32-core virtual machine that other work kept at a load of 5 to 40. Runs differ by about a tenth.

## One core

`packet_path_bench` had three kinds of case under twice DPDK's speed: overloaded (1.0), scattered IPv4 (1.3) and IPv6 (1.6).
The table gives nanoseconds a packet with `--alone`, starting from commit 58b9f98. The kept changes are in 182f1d0.

| change | before | after | kept |
| --- | --- | --- | --- |
| Torrents keep no queue, and drop on a refusal (policing, overloaded, with the next row) | 57.4 | 20.0 | yes |
| Prefetch a batch's credits; take the misses last, with their gates prefetched (policing, IPv4 / IPv6) | 18.5 / 21.1 | 15.2 / 16.6 | yes |
| One plain round when a batch probes single addresses only (look-up, scattered / IPv6) | 32.8 / 21.3 | 22.9 / 19.9 | yes |
| Prefetch into the second-level cache (look-up, scattered / IPv6) | 32.8 / 21.3 | 31.7 / 22.5 | no |
| Prefetch the pointer to a gate before the gate (policing, IPv6, two runs) | 17.9, 18.9 | 16.6, 19.1 | no |

The first idea for overload was to drop fast only while the queue is full. That leaves most of the cost: at 1.5 times the slice, two
packets in three still pass through the queue. Without the queue the benchmark forwards the same 90.98% of its packets.

Letting the sweep skip gates with live credit was undone before it was committed. A credit's clock wraps after 72 minutes, and the sweep is
what stops a stale one from looking fresh after a long suspend.

That left IPv6 at 1.8 to 1.9, and scattered IPv4 at 1.6. [The address table](address-table.md#ipv6-and-scattered-addresses) has the next step.

## Several threads

A packet costs about 1,000 ns in the kernel and 30 in the policer.

| option | result |
| --- | --- |
| A credit array for each thread, with the gates under one lock | Not built. Every thread would renew its own credit for each of 60,000 caps, so the locked work grows with the threads. It would need a lock for each gate too, and gains a server nothing while the kernel dominates. |
| Treat batches that overlap as one, and call `sent()` after the last | Not built. Threads would wait for each other, and most such batches would count as late. |
| **Threads take turns at one policer, and read and send at once** (3ee6b12) | Eight threads forward 6.8 to 7.3 times as much as one, and 87 to 92% of what eight bare threads do. |

So the policing core itself does not scale, and a data plane that bypasses the kernel gets one core's rate from it. Table updates
still keep packets waiting in their sockets, as they do on one thread. One run with four threads on the busy machine reached only 61 to 82%
of the bare forwarder, and the next 85 to 108%; the likely cause is a preempted thread holding up the rest.

Batches in flight together needed three rules.

- A late batch used to move all spending since its admission to the present. With overlapping batches that would carry the same
  spending forward again and again, so it now moves only its own bytes.
- No batch is admitted past another's deadline, so a change of rung never cuts a meter ahead of a late batch.
- Stalled batches could all leave at the end of a lease. They begin within 5 ms of each other, and must leave 5 ms early.

## A convoy behind a late batch

On a busy 32-core EPYC, eight threads reached only about half of the bare forwarder with 700 groups, but 90% with one. Only 1 to 3% of batches were
late, and the lock was held a fifth of the time, so lateness was first ruled out, wrongly. Booking one late batch opens 128 cold gates and takes over
100 µs. The other threads gave up spinning after 30 µs, had to win a core again, and then counted as late themselves.

| eight threads, at a load of 33 to 38 | share of the bare forwarder, over the three mixes of lengths |
| --- | --- |
| before (4a31899) | 52-64% |
| judge a batch by when it left, not by when its thread had the lock again | 68-76% |
| **that, and spin for 300 µs or 1 ms** (32158f3 has 500 µs) | 84-94% |
| never book a late batch, which is unsafe (six threads) | 92-97% |

Batches of 32 rather than 64 showed no gain.

## Checks

| check | before | after |
| --- | --- | --- |
| Floor failures in 200 simulated schedules, and no other kind: the one-core changes | 9 | 9 |
| The same, for both changes on commit 89cb5e5 | 7 | 7 |
| Shortfall on the simulated peak, likewise | 0.143% | 0.144% |

With four threads a server, 32 flows at twice the cap had a worst second of 100.6% of 10 Mbps and 100.2% of 500 Mbps, each flow in order.
ThreadSanitizer found nothing in the same test.

The outside checker ran three times with four threads (seed 7, 60 s), with a worst strict second of 100.72%. Two runs held every promise.
One broke the floor, at 88.3%. In that second the checker itself sent only about half of one flow's packets for 100 ms, and three servers
then passed none of the group for 100 to 200 ms, while traffic in no group crossed them within 8 ms. That points at how slices
follow a short gap rather than at the threads, but it was not reproduced on one thread.
