# explain-blames-wrongly

| how it showed | cause | fix |
| --- | --- | --- |
| 8 Mbps under a cap of 10, with its server paused for 3 s: "offered more than its cap", with a peak of 19 to 32 Mbps | The socket's backlog is read, and mostly dropped, in the second after the stall | `telemetry/explain/backlog` moves those drops back to the seconds of the stall, up to the mean rate, as dropped without a lease. A stall is known by its averaged seconds, or by a lease that ran out |
| 20 Mbps from a 40 Mbps group to a 10 Mbps one: the sender has "Nothing was dropped" | Only the cap that refuses a packet counted it | Where a drop is put down to a cap, `datapath/other_end_drops` counts it for the other end, with the group that refused it. The cause is `other_cap` |
| The same traffic: the region forwards 19.9 of 30 Mbps | The total added both ends of a packet | Workers count the bytes between two groups, and each server takes them out of its total once |
| 20 Mbps at a ceiling of 10 without a majority: 17.5 Mbps "below the cap", where 7.5 are | A ceiling's drops were folded into its group's line, and judged by the group's room | Servers keep a line for each busy ceiling and second. `telemetry/explain/ceilings` judges its drops by the sum of all servers' lines |

Two more showed on the way. A member that sent 9 Mbps under a ceiling of 10 "was offered more than its ceiling" while part of that was stranded on a dead server; the ceilings' lines now show the room.
And unlimited traffic that was stopped for want of a lease counted twice if its address had a ceiling in the other direction.

**Tests.** `Backlog.*` and `CeilingRoomTest.*` in `telemetry_test`, `*NamesTheSenderWhoseCapDroppedTheRest*` and `Bills.ShowThatLossOnceBehindACeilingOnTheOtherDirection` in `node_test`, and with real packets `Blame.*` in `monitor_test`.

**Cost.** An addition for each forwarded packet, and two stores for each dropped one between two groups. Up to 64 more lines a second for a cap with ceilings. Further ceilings are judged by each server alone, which is exact only if one server carries them.
The other group's name is a sample: one for each server and second.

Servers' metrics still label a ceiling's drops as each server saw them.

**Ruled out.** One column for the sum of a group's ceilings is wrong when servers carry different ones. The difference between all of a group's drops and its own would need no counter, but two threads count those at different moments, so it invents losses.

**Review.** The code was read for shadow groups, unlimited ends, ceilings at either end and sums that could wrap. One fault showed: asked to keep no ceilings, `thin_ceilings` kept some once there were two caps.
A server that did not know the time held those beyond its limit on memory. `ThinCeilings.*` shows it.

**Found later.**

| how it showed | cause | fix and test |
| --- | --- | --- |
| The page's tiles counted a stall's backlog as over the cap | They show one second, and only `explain` moved the backlog | Servers take it out of that second first. `ExplainTest.TheRegionsDropsOverTheCapLeaveOut*` |
| 1.4% too many offered bytes after stalls of forwarding threads, in an answer that called itself complete ([finding 35](../independent-check.md)) | The estimate for a full socket. In a rerun with 0.7% too many, the bytes that the servers had read matched the sender's. A server shares the losses of all its sockets among all its groups, and where the cap had no room they read as `over_cap` | The kernel does not say whose packets it lost, so the figure stays an estimate. The answer now says so, with the reason `estimated`. `ExplainTest.SaysWhoseFullSocket*` |
| An independent tester switched shadow mode under a flood: "the cap had room for 1.25 MB" | That second's two lines were added, and the real drops then read as forwarded | Such a second keeps only its real drops. `ExplainTest.RealDropsInTheSecond*` |
| A drop that was the provider's fault at one end read `other_cap` at the other, as that review (by a model) noted | Only the sum of the refusing cap's lines shows whose fault it was | `explain` also explains the named groups, and shares out their causes second by second (`telemetry/explain/other_ends`). That costs a second round of questions, for up to 20 groups. `OtherEnds.*`, `Blame.WithoutAMajorityASender*` |
| Rates and events still said `other_cap` there | A sweep closed each cap's sum before it had the other's | It keeps the sums with such drops to its end, and shares out the causes as `explain` does, by the one other group that refused most. `OtherEnds.RatesAndEventsSaySoToo` |
| A shadow group's drops there still read `other_cap`, and made no event | Its real drops were told from those that it was spared by their cause alone | Each second also says how much of each cause came from the other end. `OtherEnds.AShadowGroup*` |
| Rates, events and the page's totals called bursts `over_cap` | They judged one second alone | A sweep that finds such drops under a cap with room also sweeps the four seconds around, for those caps, and judges as `explain` does. If those are yet to come, a listing gives the newest second that can be judged, and the leader revisits it. That costs up to 2 s of age, and four partial sweeps. `BurstTest.TheRegionsTotals*`, `.SoDo*` and `.AsAFloodBegins*` |
| `explain` did so from 94% of the cap | Its windows were fifteen sixteenths of a second, and so was their limit | The missing part counts as the quietest, and the limit is the cap. `BurstTest.BurstsOfNearly*` |
| A shadow cap "would have dropped" packets that the other end's cap really dropped | It judged them while they were held | It judges them as they leave. `PolicerStory.AShadowCapJudgesOnly*` |
| A router told neither end of drops at the other's cap | Its program, and its daemon for a packet that has paid its source, saw one end | Both count for the other end. That costs 8 bytes for each cap and core, and a look-up for each drop at a source's cap. `test_a_flood_between_members_*` and `test_it_fills_its_destinations_*` |

Judging a burst by its own second's profile would need no wait. But one that reaches the second's end looks just like the start of a flood, and each flood would then have had a false event.

## What a server cannot know

| what was wrong | why | fix and test |
| --- | --- | --- |
| A server's own metrics called a burst `over_cap` | Its counts are the same whether or not another server carried the rest of a flood, and a counter cannot be taken back | The label is `over_share`, and claims no fault. Allocators export the judged totals, and the alert and the dashboard go by those. `MetricsTest.OnlyTheRegionsMetrics*` |
| A group's offered bytes included its part of a full socket's loss, even if none of those packets was its own | The kernel gives only a count. A filter on the socket could count arrivals, but needs a privilege that a relay does not have | Offered bytes are only those that were read. The estimate stands alone as the cause `full_socket`, and no longer turns into `over_cap` where the cap had no room. `ExplainTest.AFullSocketThatLostOnly*` |

Taking the estimate out of the drops too would leave no guess at all. But a group on a paused or overloaded server would then show next to no loss, and get no event. So that stays open: `ExplainTest.KnownIssue*`.
