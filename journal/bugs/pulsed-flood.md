# pulsed-flood: pulses on one server held a smooth, full group at 41 to 81% (open in part)

**How it showed.** A 100 Mbps group was offered a smooth 120 Mbps on one server, and 4 to 6 Gbps for 5 or 10 ms at a time on another.

**Causes.** Each pulse took the smooth flow's slice, and cut its chance to about 1%. The hand-over from reports to asks then kept the pulse's demand for 50 ms after its end, and nothing planned again for 100 ms.
All that time the pool was idle, since the smooth flow asked only for 2.5 times its chance.

**Fix.**

- Demand that leaps on a full cap is unsteady for 30 ms. Steady flows' slices are planned without it, and its asks are not counted as pooled demand.
- A hand-over follows its flow's reports down, and its end calls for a plan.
- A server earns two more asks for each excess packet that a pool grants, until one is refused. Stale advice thus costs a few round trips, whatever made it stale.

**Test.** `FloorBesidePulses`. In the simulator, nine patterns beside a full cap gave means of 40 to 98%, and now give 97% or more.

**Cost.** A real flood waits 30 ms for its part of a full cap. Pulses cause more asks: 19,000 a second against 5,300 in the worst pattern. The pool takes a pulse for a train, so its packets can wait 250 ms.

**Tried.** Without the first rule the worst pattern got 90%; with it, but with the pulse's asks still counted, 88%.

**Review.** The test fails without the first rule, and the first reproduction passes. But the fix held only for some timings, and only for pulses on another server. Of 100 new random patterns 7 missed the floor, down to 65%.

| cause | fix | test |
| --- | --- | --- |
| A pulse's first asks came before its report, and stayed in the pooled demand | A server whose surge ends within 150 ms stays unsteady for 1.2 s | `FloorBesidePulses` |
| A pulse on the smooth flow's own server wiped out its estimate, and the next report gave up the slice | `PulseFilter` keeps a rise from the owner for 40 ms, and puts the old estimate back if it ends | its case on server 1 |
| A pulse too brief to be reported showed only in asks | `LeapFilter` plans without such a leap until it has lasted 30 ms | `FloorBesideBriefPulses` |
| Only steady flows with slices were protected | Those in the pool count too | `shapes` 1000994 |

These cost a real flood up to 70 ms of its part. Huge trains get little of a cap that smooth traffic fills by itself. Pulses of over 20 ms were not drawn.

Of 200 new patterns 2 still missed the floor, one with 81 to 90% throughout. There the smooth traffic was thin, and mostly on the pulses' servers. `PulseFilter` hid a pulse only where there was a slice, so each one wiped out those servers' estimates, and the cap looked a third full until they were back.
It now hides one wherever a full cap has more traffic than the slice can take: `FloorBesideWidePulses`.

At first that also put back the last pulse itself, on a server that had nothing else, and 4 of 450 new patterns missed for it. Without a slice, only demand under half of the cap is now put back, and none of those misses: `FloorBesideLongPulses`.

**Long waits.** In 4 of 300 patterns, pulses from a small group waited 302 to 374 ms. They were huge trains for the sender's cap, which gave them the long hold, and then waited at the receiver's pool.
A packet now gets the long hold only if each of its full caps has huge trains: `FloorBesidePulsesOfASmallGroup`.

## Another customer's pulses

A review played 1,000 more patterns, and 5 failed. In `shapes` 10081958, pulses from a small group held the cap at 20 to 45% for as long as they went on.

| cause | fix | test |
| --- | --- | --- |
| Each pulse looked dense, so a lane opened for it and closed again. That voids the slice's savings, and its guard then had no room beside the packets that waited | No lane opens for a rise that is still hidden as a pulse | `FloorBesidePulsesOfASmallGroup.HoldsThoughTheyWaitAtTheSameSlice` |
| The pulse's packets kept their time and their room at the guard while they waited for their own pool, and most never left | Once the first of a queue is overdue for its token, all are charged to their slices only when they leave, as at the pools | the same |
| They got the long hold once the receiver's cap had stopped being full, and waited 446 ms | Not if that cap has been full since they came | the same |
| Two pulses within 30 ms passed for a flood that had lasted | A leap that has ended in between starts afresh | `FloorBesideFrequentPulses` |
| A pulse's report outlasted it, and was handed over to the pool as demand | That of a surge is not | `FloorBesideBriefPulses.HoldsThoughTheirReportsOutlastThem` |
| A flow that fell to a third was reported as gone, and lost its slice | The estimate starts afresh from the rarer arrivals | `DemandStory.AFlowThatSlowsDown*` |

That seed now gets 92.6%. [The figures](../floor-costs.md#the-third-round) have new patterns.

**Cost.** A real flood on a slice waits 140 ms for its lane. A thin one waits 30 ms more for its part of a full cap.

**Tried.** Giving up the time after one round trip cost two full caps on long paths 0.15 points. Bounding what the guard keeps for a queue by the slice's buffer gained them only 0.1. Neither was kept.
At first a packet that had its token, and waited for the slice itself, gave up its time too. The slice then took in everything, and its excess never asked the pool: `storms` 2979 got 83% (`Floor.HoldsThoughPacketsWithTokensWaitAtASlice`).

**Still open.** An independent check found 1 of 490 new patterns at 88.6%, with pulses of 3 ms in every 32 on seven servers: `FloorKnownIssue.RarePatternsOfPulses`.
Some of those pulses still count as the pool's demand. Each cuts the steady flow's slice from 94% of the cap to about 67%, several times a second, and that share lies idle while it comes back. No fix was tried.
