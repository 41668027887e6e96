# two-full-caps: traffic between two full groups left one at 70 to 89% (open in part)

**How it showed.** One flow ran between two groups, and each was also over its cap with other traffic.

**Causes.** The flow has a slice of each cap, and needs room in both. Each cap weighed it by the other's advice, but where it shares a slice with other traffic it passes less than that, and its other slice idled.
With jumbo packets it used the pools instead, and held its place at one while it waited in the other's long queue.

**Fix.** `JointWeight` counts such packets for less while a slice that is planned to be overloaded lies idle. The pools are mended as in [trains-starve-smooth-traffic](trains-starve-smooth-traffic.md).

**Tests.** `FloorOfTwoFullCaps`. Of 150 random simulated cases 10 missed the floor, and now none does.

**Cost.** The shared flow may get less of each cap than its fair part. The weight does not see what workers send in lanes, and is not judged while a slice is lent to them.

**Tried.** Reporting such a flow to within 4% left 5 misses by itself, and added nothing to the weight. Judging every slice of a full cap made storm 49 miss (87%): the lower weight made the cap look roomy, which gave thin flows generous slices, which idled and lowered the weight again.

**Review.** The test fails without the weight, and the first reproduction passes. But 5 of 200 new random cases missed the floor, down to 77%, for two more causes:

- Shared jumbo packets were planned a large pool, and the other cap's pool refused most of them. A dense flow could not fill the gaps. The owner now weighs such asks as a server weighs them at a slice, on paths under 20 ms (`FloorOfTwoFullCaps.HoldsThoughTheirSharedJumboPacketsLeaveOnePoolIdle`).
- Each cap planned from reports that could be a third off, so one flow's two slices differed. Such a flow is now reported to within its noise.

About 1 case in 100 still got 71 to 90%: a dense shared flow's slice shrank only once the weight had brought its demand under it.
Dropping the weight to that point at once gave 4 misses in 300, against 2. Judging only slices that are all gave 11 in 200, and judging only thinned addresses 12.

## The limit, in place of the weight

The weight worked through the demand, the owner's chances and the other cap's demand, and each step lagged. So it overshot, and the two caps' weights wore each other down.

A server now measures what a cap's packets' other caps let through: all that it sends, and all that this cap alone refuses (`JointLimit`). That is the flow's rate where another cap is the bottleneck, and far more where this one is.
The report carries it, and the plan cuts the slice to it in one step, as far as others can use the rest. Only pools still use `JointWeight`.

**A regression, undone.** Such a flow's swings with the other cap's advice can pass for pulses, which keeps it from its part for 1.2 s. So at first none of its rises counted as one, which took the misses on long paths from 18 to 15 of 300.
An independent tester then put real pulses on it, and both caps got 78 to 86%. That was worse, and the exception is gone: `FloorOfTwoFullCaps.HoldsThoughTheirSharedFlowPulses`. Eight seeds of that story gave 81% at worst with it, and 94% without.

**Tests.** `FloorOfTwoFullCaps.HoldsThoughTheyShareADenseFlow`, and `HoldsOnALongPath`. [The figures](../floor-costs.md#the-second-round) compare old and new.

`HoldsThoughTheirSharedJumboPacketsLeaveOnePoolIdle` had been given another workload and eased from 93% to 90%. It has its first workload and 93% again, which 16 seeds passed before and after the limit. The other workload has a test of its own.

**Tried.** Taking the slice's own use for the limit starved the flow: both slices start small, and each then limited the other. Scaling the demand down to the limit before sharing it out ignored what steady flows get beside a flapping server, and gave 62% once.

**Still open.** A review played 1,000 new cases on short paths, and 2 had a second of 88 to 89%: `FloorKnownIssue.RareTwoFullCapsOnAShortPath`. They were not traced.

## Pulses, trains and floods on the shared flow

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Pulses of 18 to 39 ms, at 20 ms each way, left seconds of 70 to 87% | The flow's weighted demand is about its slice, so it did not count as overloaded, and its pulses were not filtered. Their end was reported as no demand, which cost it both slices | Such a flow counts as overloaded. The estimate from before a pulse is put back even if the owner has heard of it | `FloorOfTwoFullCaps.HoldsThoughTheirSharedFlowHasBriefPulses` |
| After a flood, a cap whose only demand is the shared flow had seconds of 75 to 88% | Its slice was all, and stood still for a round trip behind each probe of the empty pool | It makes no probes on a path of over 10 ms | `FloorOfTwoFullCaps.HoldsForTheirSharedFlowAfterAFlood` |
| Trains from full senders to a full receiver left a sender 87 to 89% | They kept their places at its slice while the receiver's pool held them up | [They give them up](pulsed-flood.md#another-customers-pulses) | `FloorBesideTrains.HoldsForFullSendersToAFullReceiver` |

[The figures](../floor-costs.md#the-third-round) compare old and new.

**Tried.** Counting a packet that only this slice refused by the part of its asks that the other pool grants left 7 misses of 250, against 8, and did not mend the rare cases above.

**Still open.** With random pulses on the shared flow, 6 of 100 cases have a second of 78 to 90%, where it was 20: `FloorKnownIssue.PulsesOnAThinFlowBetweenTwoFullCaps`.
In those that were traced the flow has thin slices on many servers. Its limits are noisy there, and each cap's slice swings with the other's.

## After shards

A merge kept unused tokens from counting as a pool's idle time, and the weight was not judged on long paths. [Both are mended](../fewer-numbers.md#floors-that-were-mended), and that page has the designs that lost.
