# Lossy paths, stalls, and shares that change hands

## The problem

Two reports pointed at it. The independent checker saw floors of 86.8% and 88.3% once every path had 10 ms of delay and 2% loss. And CI's random faults once gave a dense flow 81.4%,
in the second in which it moved from the pool back to a slice.

The random schedules had not shown either, since they degrade a few nodes and never stall one unannounced. So we made a scenario of 54 full caps on 16 servers: three sizes, loads of 1.15 and 2.5,
even, Poisson and trains, on 1, 4 and 16 servers. Every server's path is degraded at 3 s. `sim run --stall-ms` was added for the stalls. It was far worse than the reports.

Emptiest second of any cap, %, on two seeds. The first row had caps of up to 100 Mbps. With the 60 Mbps of the others, the same code gave 86, 83 and 28, 36.

| step | 10 ms, 2% loss | 19 ms, 4.5% loss | control at 10 ms, MB/s |
| --- | --- | --- | --- |
| before (5a666d1) | 76, 77 | 18, 11 | 9 |
| measured loss and three copies; a limit on churn; no demand counted twice | 92, 92 | 59, 56 | 32 |
| at most 16 frames a round trip, both ways | 94, 94 | 81, 86 | 7 |
| four copies above 2.7% loss; trains stay in the pool; a move costs two round trips | 94, 94 | 91, 92 | 9 |
| as shipped (c8b0258) | 94, 95 | 92, 93 | 8 |

## The causes

| fault | how it showed | remedy |
| --- | --- | --- |
| Frames were doubled only after a repeat, and for 5 s | Doubling hid the loss, so it lapsed, and every link stalled again | Datagrams are numbered, and the receiver reports the loss itself |
| Receipts and answers left at once | On a 40 ms path they filled the window of 24 frames, and asks then came in bunches | A link sends at most 16 frames a round trip |
| A flow that lost its slice was added to the pool's demand at every plan, until the cut was confirmed | A load of 2.5 read 7.2, and all other slices were cut to a third | Its demand moves once, when its source changes, and in both directions |
| Any change of plan was carried out at once | Each move leaves its share idle for two round trips: 9% of a second at 45 ms | A share in use moves at a cost of at most 1.5% of the cap. An idle one moves at once |
| A stalled owner read a backlog of asks in one instant | The load read 0, then 378. The cap counted as having room, and queued for 120 ms | Asks count when they were due, and a cap that was full within 400 ms keeps its short queue |
| Each pause of a server merged its backlog into a train, and three made the cap's trains count as huge | A smooth cap queued for 960 ms and burst for 250, which came back as a hole (87.1% in the independent check). Of 32 simulated runs the worst had 90% | What comes as a server answers again is no train. The worst then had 98% |

A 50 ms stall of the owner at the moment of a move cost up to 137 ms of the cap before, and 65 ms after. That may be what CI saw. We could not repeat its failure in 60 runs on real processes, so this is not proved.

## What failed

- **Copies without fewer frames.** Three copies of every frame overloaded a slow owner of 68 servers, and its longer round trip then asked for more copies (45%). Copies now stretch the gap between frames, and a short path gets them only above 0.5% loss.
- **Copies by the session's round trip.** A backlog at the owner lengthens it too, and copies then fed the backlog. In four overloaded `loads` schedules, no copies left one miss where there had been three. The server now compares it with its heartbeats' round trip, which no backlog delays, and chooses for both ends.
- **Judging loss within 24 datagrams.** Jitter reordered more than that, which read as 12% loss and took every slice away.
- **Ignoring late asks by a threshold.** The last 20 ms of a backlog still came in one instant, and read as a load of 28.

## Wrong guesses

- That ddea178, which denied lossy servers a slice, was the cause. The rule is gone, but the floor was lost in stalls and moves.
- That a move costs one round trip. The pool must first have its tokens' receipts, so it is two.

## Still weak

- A token counts against its cap for a round trip, so at 45 ms a pooled cap starts from 95.5%. There is little room for anything else.
- An owner that is short of CPU makes all servers count as far together. When it has caught up they all ask again at once, with a stale figure. Under a flood of 84 times a cap on 95 servers, that never settles (`loads` 42000192: 11%).
- With a third of the buffer kept for fair packets, and tokens reserved until their receipt, the 19 ms column read 90 and 88. The loss is the guard's echo, one second after the round trip jumps.
- On real processes the checker's mixed packet sizes still get 89.1% and 89.8% in two runs of six, three seconds into 10 ms and 2% loss. That is not traced.

## Other faults that single seeds showed

Each figure is one simulated schedule's emptiest second.

| fault | before | remedy | after |
| --- | --- | --- | --- |
| A packet that waited at one cap was charged to the other on arrival, which then idled (820027) | 85.7% | It is charged when it leaves (6a5cdaf) | over 93% |
| A pool's burst and its catch-up came back as one hole (`loads` 63000132, 1273) | 89.3%, 88.4% | Both together are 70 ms at most. Limiting the planned burst alone left the second seed, so the shaper does it (c1b9cd6) | 92.9%, 91.6% |
| A flood had slices worth 15 packets a second (`loads` 820373) | 54% | It uses the pool (9fc7064). Judging that by the present capacity sent dense flows there when shares were stranded (8953a3c) | over 90% |
| Far servers got what a swamped pool was asked for (329) | 89.3% | Asks count as near demand then (7389fbf) | 95.0% |
| One lost greeting held up a new owner (3389) | 87.1% | A link's first frame is sent twice (c1b9cd6) | 92.2% |

## New seeds

10,000 storms from 9000000, on 77b9313, passed no cap. Seeds 9002251, 9002946, 9003468, 9003956, 9007011 and 9009944 miss the floor, and 9004999 the headless floor; none is traced.
Seed 9009107 reports 108.8% of cap ÷ N from a server without a lease. By its trace the server had one: a replica was stopped just as another took its seat, and the auditor counts that seat as down from then on. That is not mended.

Two kinds recur in other seeds. Jumbo packets between two full caps leave one of them at 85 to 92%. And a new owner waits about a second for a server whose path has just failed (746, 3959217).
It could open 300 ms sooner by charging that server the even share of every cap through its grace. That is not built.

## Fairness between servers

A full cap kept only 1.5 trains of its buffer for fair packets. Where trains come on a beat, those that met others lost fair packets too. Simulated peaks 101 and 102, and the 54 caps on clean paths:

| part of the buffer kept | unfairness at peak, points | for the 54 | shortfall at peak, % | for the 54 |
| --- | --- | --- | --- | --- |
| 1.5 trains | 32, 19 | 42, 31 | 0.099, 0.104 | 0.17 |
| a quarter | 26, 11 | 13, 17 | 0.104, 0.108 | 0.26 |
| half | 11, 10 | 10, 10 | 0.139, 0.138 | 0.56 |

Excess packets are what keeps a share busy, so room for fair ones costs shortfall. We first shipped a third (d69c826), and measured 14 points at peak on real processes.

**It ruined TCP, which we had not run.** A lone CUBIC download got 14 to 66 Mbps of a 100 Mbps cap in eight runs. Without it, fourteen of fifteen runs got 83 to 96, and one 42.
Presumably a sender that hovers at its cap has a tenth of its packets counted as excess, and those then found too little buffer. So it is taken out again, and the target for unfairness is missed.
