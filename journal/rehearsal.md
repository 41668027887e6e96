# Judging 600 million packets a second

The lab keeps 16 bytes for each packet. At 4 Tbps that is 10 GB a second, and the simulator takes about 0.8 µs a packet. Neither can say whether the region keeps its promises at its true rates.

## What is recorded

| option | records for 30 s at 4 Tbps | |
| --- | --- | --- |
| each packet | 18 billion | no |
| each cap and millisecond, with checks written for those sums | up to 900 million, nearly all of idle groups | A second set of definitions, which could drift from the first. The bound on a server without a lease needs the server too |
| each row, server and millisecond | about 1.8 billion, by the number of lanes | 36 GB |
| the same, with longer steps where no verdict can break a promise | 52 million in a run at 40 Gbps, with the same lanes | chosen |

The audit now works on counts, and a recorded packet is a count of one. The first three rows are arithmetic; they were not built.

- The ideal policer must take a part of a count. A millisecond at three times the cap is 0.3% of a second, and the target for shortfall is 0.1%.
- A step must be short enough for the ideal policer's bucket of 10 ms, which is why a cap offered over 5% gets 10 ms and not 100.
- Times are not corrected for drift, as a tap's are. A clock that is 10 ppm slow would put 1,001 steps into some seconds, and show a leak of 0.1% that is not there. The correction goes into the stated bound instead.
- Counts are written in place, in memory that the host shares. A frozen or killed server so loses none, and the strict sum stays whole.

## Making headers

By `rehearsal_bench`, on a busy EPYC, where runs differed by half:

| generator | a header |
| --- | --- |
| a timing wheel of 32 µs, in which a lane queues again after each packet, so that lanes take turns | 12 to 15 ns |
| a wheel of 62.5 µs; a lane makes all its packets of a tick at once, and the batch is then mixed by a stride | 6 to 9 ns |

The first was meant to have no branch to mispredict, and it had none. But each packet's store to a list had to be read back before the next, and that took three quarters of its time.
A tick of 64 µs put 15 or 16 ticks into a millisecond, which made even pacing look lumpy to the counts.

## Faults

The library has no fault injector, and should have none. Allocators of the checking program obey cuts in both directions, so a partition between servers and allocators is made at their end.
Servers therefore always reach each other, and a rehearsal refuses a scenario that says otherwise.

## The workload

Scaled by 1,000, the peak workload may put 500 Gbps on one server. No card would deliver that, and no core polices it. Rows are spread until none brings a server over a million packets a second.
The 200 Gbps move is exempt, as its four servers are the point.

## Starved control threads

On two cores with two spinning neighbours and a host load of 60 to 110, the small rehearsal missed the floor in four runs of ten, though no worker was 16 ms late.
In each of the four, a control thread had waited for a core for 90 to 96% of a second. The report gives that wait.

The test was first cut from 4 to 1 Gbps, and the thread given a raised priority. Both are undone. A profile put half of the CPU time into waking: each control thread and each holding worker looked every 100 µs.
With fewer looks the six servers need 0.7 to 1.0 cores, not 1.3 to 1.7. Every later miss was of one flow of 26,000 packets a second in a lane 2.8 ms deep, which loses any longer stall of its worker. One stall now sends such a flow back to its queue.

On two cores of idle machines it passed 68 of 69 runs. The other got 64.5% of that flow's cap, with no thread starved and no packet 14 ms late. So a fault remains, perhaps where the lane closes; it was not found. In 168 simulated stories of such a flow, with stalls of up to 14 ms, no second had under 93%.

On `1506d335` it passed 68 of 70 runs, on two cores of a busy machine. In the other two the host stalled a process for 330 and 890 ms. One was invalid, and in the other a demand under its cap got 83%. No miss came without such a stall, so there is no test of that fault.

## Where the shortfall was

The first full run held every promise, and lost 0.89%. A line for each busy cap and second, from 12 servers at 400 Gbps, showed why.

| finding | change | shortfall of that run |
| --- | --- | --- |
| | | 1.04% |
| Every fast flow claimed 3.2% of noise, even at a million packets a second, so figures were left 8% stale. It was the jitter of workers' reports, which cancels out | Scatter is also measured over 16 ms. Slices that are all that a server gets are stretched to fill the cap | 0.91% |
| A cap at 96% load lost 5%: its slices were kept under demand for the pool to make up, but lanes that fast drop and do not ask. And one stall tripled a lane's depth for good | Fast flows share all of a cap over 90% load. Depth grows only after repeated stalls, and shrinks again | 0.35%; 0.15% after the first second |

We expected the first change to be enough. It cut the noise to 1%, which was still over the bar.

At full size, flows over a second old went from 0.33% to 0.09%, and delay at p99 from 10.5 to 3.6 ms. What remains is in a flow's first 250 ms. A part cannot be had: the ideal policer starts with 10 ms in its bucket,
which is 1% of a second, and a strict cap is handed out to 100.2%. Control traffic and the owner's CPU time are two to three times their targets. On 12 servers at the same rate each, about 95% of the owner's bytes were for tokens.

## How verdicts are counted

The harness counts packets and bytes for each row, server, verdict and step, in memory that outlives the server. The audit holds those counts to the definitions that it applies to single packets.

| cap | step |
| --- | --- |
| ever offered half of itself, changed, or with traffic under a ceiling; or offered half of cap ÷ N, on a server that may lose its lease | 1 ms |
| any other, whose verdicts can break no promise | 10 ms, or 100 ms under 5% of the cap |

- A count does not say when in its step a packet passed. The line `Strict proof` lengthens the second by a millisecond and by the clocks' bound.
- Added delay is the time for which the policer held a packet. The packets of one count are all taken to have waited as long as the first.
- A packet is judged at the time when it was really offered, and the line `Harness` says how late that was. One that is 250 ms late is skipped. If over 0.1% are, the run is invalid.
- Thin traffic passes through a server's control thread. If only the floor is missed, and such a thread waited for a core for three quarters of a second, the run is invalid.

## 4 Tbps again

The question, which one machine cannot answer, as it carries 200 Gbps: with enough hosts that no packet is made late, does the
whole region keep every promise at 4 Tbps, and fall short by 0.3% at most? Thirty hosts were too few, so this takes 48.

These are three runs of `4cbc3535` with `--workers 3`, on 52 EPYC guests of 8 cores with an MTU of 1,500. Each offered 4.2 Tbps in 612 million
packets a second, **made in memory**. All three were valid, as the harness lost 0.05% at most. All three **broke the floor**, and kept the other promises.

| seed | stolen, mean; a host's worst second | shortfall | first second | later seconds | emptiest second of a full cap | misses of the floor | fullest strict second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 570101 | 14%; 58% | 1.84% | 13.6% | 0.7 to 3.4% | 79.7% | 107 | 99.91% |
| 570101 | 2.5%; 37% | 1.48% | 7.9% | 0.5 to 2.4% | 70.5% | 457 | 99.89% |
| 570102 | 2.6%; 35% | 1.64% | 12.5% | 0.5 to 3.0% | 83.9% | 39 | 99.85% |

Most stolen time was the wait of a sleeping core to be woken. A spinner of idle priority on each core removed it from the last two runs, and changed little else.
So more hosts will not reach 0.3%. Packets were still made 160 to 250 ms late at p99, and single stalls reached 0.3 to 0.5 s.

- The earliest misses are at the start, where all 4 Tbps begin at once. Steady flows under their caps got as little as 21% in the second from 1 s on.
- A flow loses 13% in its first 50 ms, and 8 to 9% until 250 ms. That is 37 to 46% of all the loss. Flows over a second old lose 0.6 to 0.9%.
- The watched full caps averaged 95.5 to 97.6%, and never reached 99.2%. We suspect that stalls had deepened their lanes, whose depth is lost from each second.
- Control threads ran for up to 98% of a second. On three hosts they averaged a quarter of a core, and the largest parts were `take_requests()`, `Lanes::review()`,
  `read_arrivals()` and `Queues::find_predecessor()`.
- Shards moved between the allocators within the runs, which lost touch with each other for about 100 ms.

None of this was mended. The rehearsal keeps its own server: real frames take two more cores for each that polices, and do not show why a packet was dropped or how long it was held.
