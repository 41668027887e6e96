# Tokens that leave at once

## The problem

After [the last changes at peak](loss-and-delay-at-peak.md), the move from 90 servers back to 4 took 954 ms to recover, where release 0.3.0 took 53. Among 1,000 servers it took 2 s. Shortfall was 0.16%, nearly half of it on steady full caps.

With `--read-gap-ms 3 --delay-ms 0.2 --jitter-ms 0.4 --timer-ms 0.5 --stall-ms 6`, the simulator gave 950 to 996 ms in 9 such moves of 16. The figures below are simulated unless they say otherwise.

## The cause

A plot of the bytes forwarded, less the cap's worth, showed that the four servers never got slices. A server that reads every 3 ms sees under 600 arrivals a second, however fast the flow. So the dip was the pool's [pause once a second](bugs/dip-after-a-move.md), and not the move's.

A token counts from its lending until a second after its use. So a full pool loses the time between those two out of every second, and its pause is that much longer.
Nearly every token of a full pool queued for 2 ms, and so missed the answer to its frame. It then waited for a datagram to ride on: 1.7 ms among 96 servers, and 20 ms among 1,000 on a path of 7 ms.

## Each step

Five full caps of 10 to 100 Mbps that move every few seconds, on 96 servers that read every 3 ms and stall for up to 10 ms. Means of four seeds, with slices from 1,000 arrivals a second and asks for 1.6 times the fair packets in every row.

| | shortfall | control, MB/s |
| --- | --- | --- |
| As it was | 0.445% | 3.2 |
| No queue, and 2 ms more of burst | 0.425% | 2.9 |
| A token whose turn is within the queue goes at once, and only the guard makes one wait | 0.455% | 3.0 |
| A token that has queued is sent at once | 0.354% | 3.2 |
| **Both of the last two** | 0.335% | 3.1 |

Only smooth pools send at once. On small caps every token queues, and a datagram for each would swamp an owner of thousands. All 16 moves back then took 0 ms.

**Slices of a full cap are dearer than they looked.** A flow of 600 arrivals a second shows its end only after 20 ms, and each move in or out costs about 15 ms of the cap. A pool now loses 1 ms a second. So what *passes* of a flow must be dense, which raises the bar to at most 1,000.
With reads every 1.5 ms, the same caps lost 0.529% as it was, 0.441% with prompt tokens, and 0.392% with this too, for 9% more asks. Flows that pay two caps keep the old bar: `shapes` 8400133 fell to 89% without their slices.

A cap of 200 Mbps moves from 41 servers to 939 and back, with `--delay-ms 1 --jitter-ms 5`. Each row adds to the one above, and is of one or two seeds.

| | shortfall | recovery from the move back, ms |
| --- | --- | --- |
| As it was | 3.9% | 1,408 |
| Prompt tokens | 2.7% | 576 |
| A long frame gap no longer lowers the bar for a slice, so the flows stay in the pool | 1.3% | 2,092 |
| Pacing stays on, though receipts wait for that gap | 1.3% | 67, 79 |
| Links that [space all their datagrams](frame-gap.md), so that no token can leave by itself | 2.5% | 1,852, 2,230 |
| **On such links a smooth pool has no queue** | 1.3% | 0, **895** |

Those flows now wait for frames: their median delay is 22 ms, where slices gave 5.

## Real processes

`lab generate --case move --seconds 16` on 32 cores, in turn, on seeds 559101 to 559103. The machine's host was busy during the second.

| | `971062a4` | with `c8bfc4d8` |
| --- | --- | --- |
| shortfall, % | 0.164, 0.787, 0.164 | 0.138, 0.504, 0.136 |
| smooth delay p99, ms | 15, 94, 17 | 13, 82, 16 |
| recovery from the move back, ms | 2,177, 0, 1,018 | **2,454, 2,675**, 0 |

On seeds 562101 to 562103, `bbc37edf` fell short by 0.204, 0.137 and 0.131%, and release 0.3.0 by 0.268, 0.180 and 0.179%. The move back took **2,651, 2,206 and 2,003 ms**, against 2,355, 43 and 37.

**So the late dips are not gone.** In a later run of the first seed, which recovered at once, eight of the first nine dips were of two kinds:

- 10 to 17 ms deep, 15 to 26 ms after a whole second of the wall clock. All 96 servers then collect their usage on the same 32 cores. Of the packets sent in the first 10 ms of a second, 27% took over 8 ms, against 4% at other times.
- 8 to 18 ms deep, a whole number of seconds after the traffic began. Pacing takes 4 ms off any 100, and a pause of 5 to 7 ms is left at its end.

A recovery ends at the last dip of 10 ms. Release 0.3.0 gave these flows slices, by its recoveries of about 50 ms.
Spreading the servers' bookkeeping over 600 ms, by a sleep, took the 27% to 10%. It changed neither the shortfall (0.120 and 0.127%) nor p99, and that run's move back took 932 ms. It was not built.

## Tried, and not kept

These were throwaway changes of a few lines.

| change | result |
| --- | --- |
| Send receipts at once | 14% less shortfall, for 15% more control traffic. Nothing beside prompt tokens |
| No margin for a pool's bursts, which is not safe | 7 to 12% less shortfall |
| Pace by 2%, ignore only pauses of four packets, or allow a burst of 4 ms | No difference |
| Ask for 1.6 times the fair packets | 8% fewer asks. With 1.8 and the next row, traffic that outlasts a flood got 96.8% where a test wants 97% |
| Advise a flood's servers only of changes over 24 or 32% | Half the advice, and 7% of the owner's time |
| Asks of 3 ms | 7% fewer asks, and the late dips were back |
| Count the frame gap in the cost of a pool's cut | No quicker recovery |
| A burst of four lumps for default slices | A fifth less loss in a cap's first second, and no difference at peak |

## What is left

- **A cap's first second** loses 6 ms of it at best, as the ideal policer starts with a burst. Dense flows lose about 17 ms. Thin ones on 45 to 90 servers lose 12 to 50: their default slices run up to 250 ms into debt while the pool's half lies idle.
- **Asks and their bytes** are as they were. Most flows of a full cap have at most one packet in a frame, and each server now trades datagrams with three owners.
- **A dead owner** stops its pools for the 75 ms that it takes to notice, and for their debts. At peak that second loses 0.3 to 1.6%, by which full caps it had.
- **Packets that wait** over 1 ms, of 200 Mbps on 96 servers for 30 s, are 0.1% at half load and 6.2% at 85%, the start included.

## Floods

Caps of 1 Mbps are each offered 3 to 25 times that over all 96 real servers, from the same instant. One run each on `ece0142d`, on 32 cores:

| flooded customers | the machine's idle time | a thin and a dense bystander's emptiest second | loss under the cap |
| --- | --- | --- | --- |
| 400 | 28% | 97%, 97% | 0 |
| 700 | 14 to 21% | 94%, 92% | 0.008% |
| 1,000 | 1 to 5% | **77%, 17%** | **3.2%** |

**At 1,000 the machine is full,** and the lab calls the run invalid. Three earlier runs were alike. The allocators take about 11 cores and the senders 8, both ahead of the servers, whose packets then wait 300 ms and more.
That is worse than [the earlier figures](loss-and-delay-at-peak.md#floods-on-a-thousand-customers). Those came from a scenario that was not kept, so whether the code is to blame is not known. On this one, `bbc37edf` left 83% and 55% and lost 1.3% under the cap, where release 0.3.0 left 30% and 2% and lost 28%.
Simulated with a core for each server and thread, and code two to three times as slow, 1,000 floods left the bystanders 96 and 95%, and cost groups under their caps nothing.

Owners that are nine times too slow do collapse. Three things add to that, and none was mended:

| finding | what was tried |
| --- | --- |
| A standing backlog is taken for the path after 2 s. All servers then count as too far for tokens | Without that rule, the first second was still lost |
| Advice waits while the owner is behind, even if it would save asks | Stricter advice at once saved 5% of the asks, and no floor |
| Each cap's 96 default slices are recalled, and confirmed, in datagrams of their own | Letting those wait for a frame took a bystander from 88% to 90%, but slows every move. The backlog shows too late to go by |

On the real machine, the last two together changed nothing.
