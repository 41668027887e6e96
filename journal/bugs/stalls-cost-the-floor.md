# stalls-cost-the-floor: nodes that get their cores late take a cap under its floor (open in part)

The [independent check](../independent-check.md#after-the-second-round-of-fixes) left four misses on real processes untraced. Each was replayed on three shared cores, and then simulated.

| plan | first seen | replayed at `f27e446` | cause |
| --- | --- | --- | --- |
| `mixed`, on paths of 48 ms | 89.7% | 90.4% there, and 85% with 4.5% loss | Tokens and stalls, below |
| `walls`, on paths of 40 ms | 83.9% | 81.3% | [The step of the wall clock](wall-step-costs-a-lease.md). Only the seconds of a step miss |
| `threads` | means of 74 to 81% | 75 and 80% | Workers that stall, below |
| `churn_threads`, an import on a path of 40 ms | 85% | No miss there in two replays. 32 more such episodes had 92% or more | One long stall, below. The import had no part in it |

## Tokens and stalls

A token counts against its pool from when it is lent until the owner can be sure that it was used, which is a round trip. So on paths of 48 ms a pooled cap starts from 95%, and its emptiest simulated second holds about 92.5%. A stall of the owner comes on top.

**A fault that added to it.** On such a path, or at a busy owner, a pool spreads its tokens at 1.2 times the cap. A late timer restarted that pace, so the pool lost the time by which it was late, each time.

**Fix.** The pace runs from when the queue was due, up to 20 ms back.

**Test.** `BusyOwner.MakesUpForItsLateTimers` had a mean of 92.7%.

| simulated, with and without the fix | without | with |
| --- | --- | --- |
| The plan's 12 caps on paths of 40 and 48 ms, with timers up to 4 ms late and stalls of up to 10 ms: caps with a second under 90%, of 144 | 19, down to 41% | 4, down to 87% |
| The same with prompt timers and stalls of up to 30 ms | 64 | 42 |
| 450 random caps on paths of 20 to 48 ms, a third each with no stalls, and stalls of up to 10 and 25 ms | 5 | 2 |
| [A flood on an owner with an eighth of a core](asks-swamp-the-owner.md): the bystander's mean, in ten seeds | 75 to 79% | 89 to 94%, and once 69% |

**Cost.** After a late timer, up to 20 ms of tokens leave together, as far as the pool's burst allows.

**Still open.** With stalls of up to 40 ms once a second, such a cap still has seconds under 90%: `FloorKnownIssue.BriefStallsOnALongPath`. One replay of `mixed` with the fix had 85%, while an allocator waited 278 ms of that second for a core.

## One long stall

In `churn_threads`, two servers were each offered twice a cap, and one of them was on a path of 40 ms. In the poor second the other waited 230 ms for a core. One replay had 89.9% with no import, beside a wait of 334 ms.

The same traffic was simulated with one pause of the near server, four times for each length:

| pause, ms | none | 100 | 150 | 230 |
| --- | --- | --- | --- | --- |
| the emptiest second, % | 99 | 90 to 95 | 88 to 92 | 85 to 87 |

So that wait alone explains the 85%. The share of a server that stands still lies idle until its lease is proved over, and a strict cap cannot make that up. A pause that the auditor is told of excuses the floor for 2 s, but it is told of no wait for a core.
Nothing was tried: `FloorKnownIssue.OneLongStallBesideAFarServer`.

## Workers that stall

Two servers could each fill a cap, and the workers of one or the other were stopped for about 60% of the time, for up to 450 ms at once. The trace shows half of the cap during most stalls, and less during some.
The control thread runs on, so the server keeps its lease, and the owner sees no silence. When whole servers were paused in the same way, the plan held. With only their control threads stopped, the first run missed for 3.1 s, and the replay did not. The test is `FloorKnownIssue.WorkersThatKeepStalling`.

In that story the server does report that its demand has ended, and in one trace its share moved within 6 ms. But a worker that stalls with packets in hand may still send them, so the cut waits until their deadline.
**Tried:** giving such packets only the 30 ms of a token. In 16 seeds the mean rose from 90 to 91%, and 15 still missed the floor. It drops other customers' packets in each stall, and was not kept.

## Lossy paths, on real processes only

The second checker kept seeing seconds of 86 to 90% on its cap of mixed sizes, at 40 to 48 ms with 4.5% loss. The simulator's lossy paths passed, as their servers read each packet at once. With reads 2 ms apart, as a busy relay has them, they miss too.

**Cause.** Batches make those flows' lumps about as large as the bar that sends a flow to the pool. A flow took seconds to get its slice, in small steps. Noise then crossed the bar, and all of the slice lay idle for two round trips.

**Fix.** On paths of 30 ms or more, that bar is as lenient to a flow that has a slice as the other bars are. The test is `PlanStory.OnALongPathNoiseInItsLumpsCostsNoFlowItsSlice`.

| stories under 90%, of 60, at 44 ms with 4.5% loss | before | after |
| --- | --- | --- |
| Reads 2 ms apart | 3 | 1 |
| That, two workers, timers up to 2 ms late and stalls of up to 15 ms | 8 | 1 |

The fix was chosen on these stories, and not tried on real processes. At 20 ms with 2% loss, none of 120 missed before or after, so the real misses on such paths are still not traced.

**Cost.** Trains of 0.3 to 0.5% of a cap stay on a slice that they already have.

## The long run

80 minutes on `3d890609`, seed 930101, on two cores of a busy machine: of 38 pieces, 28 held, 6 were invalid as the host was starved, and 4 broke.
Three had seconds of 86 to 90%, each while a server waited 199 ms or more for a core. One held a packet for 309 ms, while free packets took 33: see [long-holds](long-holds.md).

Servers had 37 to 42 MB after two minutes, 42 to 46 after four, and 46 to 48 at the end. In the last quarter they gained 0.3 MB at most. The slow part lay in one thread's heap, which stopped after 0.75 MB, as SQLite's cache of 1 MB would, and in large mappings that take memory as they are first touched. No leak was found.
