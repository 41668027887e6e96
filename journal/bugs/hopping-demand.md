# hopping-demand: a flow that keeps moving got half of its cap on a long path (open in part)

**How it showed.** One flow of 1.5 caps moves to another server every 250 ms, on control paths of 48 ms. It got 45% of the cap in the simulator, and 54% on real processes ([finding 30](../independent-check.md)), as it did at 0f7d257.

**Cause.** A share [changes hands](../../docs/developers/slices.md#a-move-step-by-step) in the time to notice and two round trips, and carries nothing meanwhile. A small cut that was still on its way added a third. That was 137 ms of each stay.

**Fix.** A token costs the cap one round trip of each second, wherever the flow is. So once half of a full cap's demand has ended within 40 round trips of its start, flows that are younger than that get no slice (`FlowHistory`, `Account::judge_moves`).

**Test.** `EvenLongPaths.CarryDemandThatHops`. Sixteen seeds gave 45 to 46%, and now give 91% or more, with the first hop counted.

**Cost.** Such a flow waits a round trip for each packet, and asks up to 7,000 times a second.

**Tried.** Counting any fourfold fall as an end took the first swings of a flow between two full caps for hops, and kept that cap in its pool. Now a flow that comes back is no hop.

**Review.** The issue had left the README, though only thin flows are mended. These are simulated means, the lower of two seeds, for paths of 48 and of 20 ms:

| cap | a move every 150 ms | 250 ms | 500 ms | 1 s |
| --- | --- | --- | --- | --- |
| 10 Mbps | 89.7%, 95% | 94%, 97% | 93%, 96% | 93%, 95% |
| 100 Mbps | 93%, 96% | 92%, 96% | 92%, 96% | 93%, 95% |
| 400 Mbps | 31%, 71% | 54%, 78% | 75%, 85% | 81%, 92% |

## Short paths, and dense flows

An independent tester moved 30 Mbps round six servers every 150 ms, under a cap of 20 and with no added delay. The lowest second held 81, 83 and 89%, against 87, 88 and 93% at `4214c7f`.

| cause | fix | test |
| --- | --- | --- |
| A flow's first report is far too low. `PulseFilter` hid its correction for 40 ms, and put the low figure back when the flow had moved on | A flow has no pulses in its first 40 ms | `EvenShortPaths.CarryDemandThatHopsOften` |
| Flows of over 25,000 packets a second were kept out of the pool, though one ask covers a run of them | The bar is the 100,000 that a control thread carries | `EvenLongPaths.CarryMostOfDenseDemandThatHops` |

Simulated, the tester's case had emptiest seconds of 91% on average, and now has 97.3%.
On real processes, 450 Mbps moved four times a second under a cap of 300, on 40 ms paths. It fell short by 21 and 15% before, and by 6.7 and 7.6% after, in alternate runs.

**Cost.** The control thread carries such a flow, and its packets waited up to 218 ms in those runs, against 137. Like any flow on tokens, it stops for a while if the majority dies.

**Tried, and undone.** Adding the time to notice a flow's end to the cost of a move left 9 misses in the 150 cases below, against 16. But an independent tester found that one visit of 300 ms then kept the next flow on tokens on a short path.
It stopped for 0.6 s when the majority died, against 18 ms: `EvenShortPaths.GiveAFlowThatHasJustMovedItsSlice`.

**Still open.** On 48 ms paths a flow of 50,000 packets a second [now gets 92%](../loss-and-delay-at-peak.md), but one of 125,000 got 55% (`FloorKnownIssue.DenserDemandThatHopsOnALongPath`).
Of 150 new random cases of thinner flows, 16 have a second of 80 to 90%, where it was 22. Moves every 0.1 s on a long path showed it, until [thin slices stopped swamping the pool](thin-slices-swamp-the-pool.md) (`EvenLongPaths.CarryThinDemandThatHopsEveryTenthOfASecond`). The 150 cases were not played again.
