# long-path-floor: floors of 54 to 89%, and loss under the cap, at 20 ms each way (partly open)

A token costs the cap its round trip of each second, so a pool on such a path starts from about 95%.

| how it showed | cause | fix | simulated, before and after |
| --- | --- | --- | --- |
| One server has half of the traffic | A quiet link learns its round trip slowly, so its asks were dated too early and not counted | Asks count if they are up to a round trip older | 79%; 94% |
| Trains between two groups | They looked dense at first, and their slices counted as in use, so they went back to the pool slowly | A slice of lumpy, thin traffic counts as idle | 63%; 93% |
| A group at 40% of its cap, on and off | The whole pool was cut at once for slices that took 90 ms to arrive | A share in use moves gradually on any cap that is over half used | 13% lost; 0.5% |
| The same | Asks for a backlog that the slices carried in the end made the cap look full. And servers looked silent, and were refused, until their links had learnt the longer path | A swamped pool makes a cap full only after four round trips, and only if some asks are not in the reports. A cap with room lends to a silent server | 0.5% lost; under 0.01% |
| Trains of 2% of a second | The first report took them for a tenth of their size, and so for a dense flow. Too few arrived for it to be corrected | A server with a slice of a full cap reports a doubled lump, however rough its estimate | 71%; over 90% |
| Trains at three times the cap | What was asked for of each was too small to count as lumpy. So bursts were not spread, and each cost a round trip at its own rate | Every busy pool spreads its bursts by its round trip | 88.6%; over 91% |
| Thin flows between two full caps, with 2% loss | The [fix for two full caps](two-full-caps.md) took a thin slice's chance lulls for idleness, and wore the flows' weight down. The release before it got 94% | The weight allows for an arrival or two, and falls only while the cap thins | 87%; over 92% |

**Tests.** `FloorOnALongPath`. The second checker's `--scripted paths --servers 8 --seed 74520` had given 89% on real processes, with 10 ms and 2% loss. One run now gave 93.8%.

**Cost.** On a long path, flows stay on the pool for longer: twice the asks for the on-and-off group. A cap with room loses the tokens that it lends to a server that has just died.

**Tried.** Adding two round trips to the proof that a cap is full hardly helped a flow that changes server every second, and took a grid's misses from 8 to 17 of 96. Giving smooth traffic a queue in place of its burst mended the trains, and took a pair of groups down to 79%.

## The second round

Two full caps that shared a flow still got as little as 79%. With a round trip of 40 to 48 ms and 4.5% loss, small caps had seconds of 88 to 89%, where they had got 91% before the fixes above (finding 34 of the [independent check](../independent-check.md)).

| cause | fix | test |
| --- | --- | --- |
| A server whose slice is all asked for one excess packet every 50 ms, in case its advice was stale. Its queue stood still behind each for 40 ms | It waits ten answers' time between those | `FloorOfTwoFullCaps.HoldsOnALongPath` |
| The shared flow's slices followed each other slowly | [The limit](two-full-caps.md#the-limit-in-place-of-the-weight) | the same |
| When the path grew long, the cap left the pool in small steps, over 5 s. Meanwhile it paid the round trip, and the guard repeated the hole of the change, which the small slices could not queue through | For a while after a cap turns full, or its paths grow long, shares move at once (`ChurnBudget`) | `EvenLongPaths.KeepTheFloorOfSmallCapsThoughTheyAreLossy` |
| Late answers on the longer path made a server [flap](flapping-server.md) | They are one silence | `EvenLongPaths.MakeNoServerFlapWhenTheyGrowLong` |
| A flow's first report can be a third too high, stood for up to 350 ms, and made a cap with room full. Moving shares at once then cost it packets | A rough report is corrected once the estimate is twice as good, and the asks must bear it out | `FloorOnALongPath.AGroupThatIsOnAndOff*` |

[The figures](../floor-costs.md#the-second-round) compare old and new.

**Cost.** On a long path, a cap's first second under load loses two round trips of whatever moves. Stale advice is found out up to ten round trips later.

**Tried.** Pacing the pool at its share less the round trip, a smaller burst, and moving one server at a time each changed the small caps' emptiest second by under a point. Letting flows with small slices use the pool's long queue took it to 78%.

**Still open.** On paths of 10 to 40 ms, two full caps that share a flow miss the floor in 3 of 150 new random cases, now that a slice that is all [makes no probes](two-full-caps.md#pulses-trains-and-floods-on-the-shared-flow). It was 35 of 200 at first. Many misses have jumbo packets, of which a slice passes under 100 a second: `FloorKnownIssue.JumboPacketsBetweenTwoFullCapsOnALongPath`.

A path that grows by 24 to 40 ms under one full flow also left a second of 84 to 86% in 2 of 100 new cases, as many as before. They were not traced.

Four thin flows at 1.1 times a cap of 10 Mbps, on 20 ms paths, got slices of about their demand, which idled between packets. They now [stay with the pool](../pay-in-advance.md#flows-that-only-just-fill-a-cap): `FloorOfACapThatIsOnlyJustFull.*`.

A full cap that went from its pool to its sole carrier, 3 s after the other servers had fallen silent, lay idle for two round trips. Real and simulated seconds fell to 74%.
Of 288 simulated caps whose traffic moved once, 39 missed the floor with 10 ms each way and 2% loss, and 52 with 24 ms. Before sole carriers, 1 and 4 did.
Now a full cap makes that move only on a short path, and 1 and 4 miss again: `SoleCarrier.KeepsItsFloorOnALongPath*`.

**Two full caps, traced.** A shared jumbo packet mostly waits in vain. One pool refuses up to nine in ten, and meanwhile each holds a place at the other cap's slice, or a token of its pool.
These changes were played on paths of 20 to 38 ms. None was kept.

| tried | misses of 120 with shared jumbo packets | elsewhere |
| --- | --- | --- |
| Nothing | 37 | 7 of 120 with any packets; 8 of 20 with pulses |
| A slice with other traffic charges such a packet only when its token has come | 30 | 12; 18 |
| That, and no ask by a server that has a slice of the cap | 25 | 8; 18 |
| Judging the weight on long paths too | 36 | |
| No weight, and asking the pool that mostly refuses before the other | 31 | |

**Also open.** The second cap need not be full. Of 720 simulated caps of 10 or 20 Mbps whose packets came from a group with room, on those two paths, 20 missed the floor at `24293fc6`. With slices paid in advance 36 did, down to 72%, and 39 in one shard.
A distant flow that pays another cap now gets no such slice, and 20 miss again, down to 76%. Most were [tokens that ran out early](token-ends-with-an-old-short-lease.md). About one case in 100 still has 88 to 90%, and more miss if the other cap has little room: `FloorKnownIssue.AFullCapWhosePacketsPay*`.
