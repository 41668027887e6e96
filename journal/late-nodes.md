# A late node must do less work, and never more

## The problem

[A region on a full machine](no-cliff.md) collapsed, and the simulator could not show it: each of its nodes had a core.
This entry is about the protocol's part in that collapse.

## The model

`Mishap::Kind::kFewCores` makes the threads of some nodes queue for some cores. A turn lasts up to 3 ms and begins with a
wake-up of 30 µs. An allocator's two raised threads interrupt the others. A part of a core is a core that stays away after
each turn, as under a quota. Code has fixed prices, so a run repeats from its seed. A socket holds 90 ms of packets.
`FullMachine.*` plays four cases on it.

The model has no rests, no cost of a cold cache, and no thread that loses its core between a verdict and its send.

## What went wrong

Drops were counted by their line of code, in a fleet of 64 servers and among 60 small full caps on 12.

| cause | how it showed | remedy |
| --- | --- | --- |
| **Round trips hide a late reader.** An echo times the newest datagram, which has waited least | A fifth of all tokens ran out unread, and were asked for again | `PathGauge::lateness()`: how late acknowledgements have lately come, up to 140 ms. Tokens live that much longer, and frames are repeated that much later |
| **A thread acted before it read.** A relay mostly loses its core among its packets, and then ran its timers | It repeated frames whose answers had come, reminded its peers, and sent heartbeats with a stale echo | After a long turn it reads its sockets again |
| **New packets went before the tokens of old ones.** A turn read tokens for 1 ms by the clock, which a wait for a core used up | Frames grew stale in the queue, until the owner took the server for deaf and ended its lease | Up to ten turns, counted and not timed. A heartbeat that is 20 ms overdue goes first |
| **A heartbeat waited for a backlog of packets.** Only real relays showed this | One that ran for 15 ms in every 205 spent a whole run on packets | After a wait of 20 ms, the relay runs its timers before its packets |
| **A lease needed two turns within 400 ms:** one to send a heartbeat, and one to read the answer | A new lease needs a round trip of 150 ms, so a lost one stayed lost, and its server polled the others for pledges | [Late answers count](#late-answers) |
| **A few quick answers unseated an owner.** Late servers grade every allocator near 0, and 1 is far better than 0 | A takeover waited 0.5 s for the late servers' greetings | Each leased server counts for at least a quarter of a full grade |

## Late answers

A lease now goes on if the answers to its last heartbeat, sent within it, are read up to 200 ms after its end. Turns may
then be 300 ms apart, which is the life of an echo. Before, it was 150 to 200.

- **No owner has noticed.** The answers must show that a majority has counted the lease's heartbeats without a break of
  400 ms. A proof of silence needs such a break at a majority. That rule was there already, for clocks that stand still,
  and never depended on when the answers are read.
- **The server has promised nothing else.** It pledges only from 200 ms after the end, and a heartbeat that it has waived
  since wins nothing.
- **In the gap it is in its grace,** as before. Its slices then grow back from that moment, as after a lapse of its short
  lease, which has ended too and must be confirmed anew. `enforce` and `ledger` are unchanged.

The lease tests' checker now counts the gap as a part of the lease, which no proof of silence may touch.

## What each gains

Simulated, one run each, in thousands of packets forwarded in the two seconds of the shortage. Each row adds to the one
above. The small caps are offered 55 and have half the CPU that they need. The fleet is offered 41, and has two thirds.

| | small caps | tokens that ran out | fleet | leases lost |
| --- | --- | --- | --- | --- |
| With enough CPU | 46, 48 | 4 | 39, 38 | 0 |
| Before | 19, 24 | 38,000 | 14, 2 | 65 |
| Read before the timers | 23, 30 | 16,000 | not run alone | |
| Longer tokens, and late answers | 27, 31 | 1,100 | 23, 24 | 1 |
| Later repeats, and later overdue; the least grade | 26, 30 | 600 | 23, 26 | 0 |

The last row's later overdue was taken out again. Those rows had a model in which messages always went first. With the
daemon's own order, `FullMachine.*` showed the need to read all tokens: its fleet went from 9,600 to 11,900 packets in the
first second of overload, and its small caps from 3,600 to 5,500.

With the old order of reading, the longer tokens alone took the small caps from 21 and 20 to 25 and 30.

Without the changes to the protocol, but with the new order of reading, all six `FullMachine.*` tests fail. Under twice its
load, the fleet then forwards 72 and 76% of what it does under its usual one.

## Real processes

Ten servers and three allocators shared three cores of a busy machine, with 20 small full caps beside short flows. One node
was stopped and continued by signals for 3 s. Each figure is one run. No second passed 100.2% of a cap.

| | before | after |
| --- | --- | --- |
| A server runs for 15 ms in 205: leases lost | 5, 2 | 2, 1, 3, 2; with its heartbeat first 0, 0, 1; in the final form, while the rest of the machine was full, **2, 3** |
| For 40 ms in 230, without the heartbeat first | 0, 0 | 1, 0 |
| An allocator runs for 3 ms in 63: the worst second's shortfall meanwhile | 1.8, 10% | 11, 2.5% |

**So it is not shown that a real server keeps its lease at such turns.** The starved allocator cost no lease, and
the second after that had under 1%. One lost lease followed 423 ms without a
heartbeat, for a cause that was not traced.

## Why the allocators' CPU did not fall

The target was a third of their CPU and of the control traffic at the reference peak. **Nothing was built for it.** These
counts are from 3 simulated seconds of that peak, with code that takes no time, and 134,000 asks a second.

| datagrams | with asks or answers | with only receipts | with only acknowledgements | with reports or grants |
| --- | --- | --- | --- | --- |
| From servers | 82% | 10% | 2% | 6% |
| From owners | 83% | | 10% | 7% |

Each of the 288 links carries 255 datagrams a second to its owner, where the frame gap allows 297. One with asks has about
two. So the gap sets the traffic, and fewer asks or leaner frames would hardly lower it. A third takes concentrators, or a
gap of 10 ms, which the target for delay forbids. Two thirds of the asks are for full caps.

An untested guess about the CPU: at this peak the shards take about the half of a core at which they spread to other
threads, and spreading adds a copy, a parse and a wake-up. 0.3.0 took half the time on one thread.

## What failed

- **A larger window of asks,** and a frame gap that ignores the backlog: no gain. A server that is short of CPU then loses
  in its socket what it had lost in its queues.
- **Judging a server too far by its best round trip.** It gained in one run of three. Few packets were lost to "too far",
  which had been the first guess.
- **A shorter queue at the pool for a late server,** and tokens for one that is overdue: no gain.
- **Counting a late server as overdue later.** It halved the leases lost far past the limit, but hid a flapping server,
  whose cap then got 90% in place of 95.
- **Lateness apart from the round trip.** A path that had grown longer counted twice, and two tests at 48 ms fell to 89.0 and
  89.9%. The peak now includes the round trip, which is taken off as it is learnt.
- **Late answers to any heartbeat.** A server on a slow and lossy path then kept its lease too, and a new owner waited for
  it: `ScriptedNewOwner.DoesNotWaitOutTheGrace*` had a second of 89.2%. The figures above are from before this was narrowed.
- **100 ms more for every token.** It did as well as the measured lateness, but ties up a pool for longer after each death.
- **Unseating an owner sooner, the worse its grade.** A starved allocator's worst second rose from 88 to 91%, but stalls
  that all allocators share then unseated one.

## What is left

- A starved allocator keeps its shards for up to 370 ms. Where nearly every packet needs a token, the region's second has 81 to 96%.
- Where turns are over 300 ms apart, leases are still lost: 19 to 27 among 64 servers with under half the CPU that they need.
- A server whose answers always wait for its next turn, over 150 ms away, cannot keep a new lease once it has lost one.
- Asks that leave a turn late count as a backlog and not as demand, so their caps do not look full, and nothing is thinned.
- With all three allocators at under a third of what they need, token traffic falls to a quarter.

## Lateness in a healthy region

The first forms of lateness also took jitter, loss and a changing path for a late reader, so they touched nearly every
schedule. Each missed a floor in a fixed seed. The forms were tried in this order, and each was dropped at its first failure.

| form | what failed |
| --- | --- |
| Beyond the mean round trip | Two tests of long paths, with 89.0 and 87.5 to 89.9% |
| Less the mean as it is now. After a slow spell of 110 ms, every server then looked that late | `zones` 183, with 89.9% |
| The lesser of those two | `storms` 130, with 84%, and a seed of `RareSchedules.*`, with 88.3% |
| None at all | Five of the six `FullMachine.*` |
| Beyond the path's last round trip | `shapes` 15304830, just under 90% |
| The same, and none while the path loses datagrams | The same |
| **The same, and only beyond a token's own slack of 30 ms** | Two storms of the first 2,500, and one redraw of jumbo packets: see [shards that move](bugs/owner-change-floor.md#shards-that-move-with-no-fault) |

The last leaves a healthy region alone, and needs no new number. It was kept for that, and **does not pass the fixed seeds
either.** Trying forms until one did would have proved nothing. Any change redraws the schedules, and the misses that were read were of known kinds. `zones` 183 had a hole of 70 ms that
[came back each second](bugs/burst-returns-as-a-hole.md), and one of 59 ms as [another allocator took the shard](bugs/owner-change-floor.md).
`storms` 130 had such a returning hole under [two full caps](bugs/two-full-caps.md). Neither kind is mended, and nobody has counted them on new
seeds. The guard's figures on real processes are from the first form.
