# burst-returns-as-a-hole: the guard repaid a burst as a hole one second later

**How it showed.** Single seconds of 85 to 90% in random schedules, and perhaps a lone CUBIC flow's timeouts.

A second that holds a hole keeps its floor only if most of the burst is repeated after it. So each cause is either a burst that was too long, or something that kept it from being repeated.

| cause | fix | test |
| --- | --- | --- |
| A packet that waited at a share which a new lease or the end of an even share took away blocked its queue for 280 ms. All behind it then left at once | Any fall of a slice's rate sends its waiting packets to the pool | `PoolStory.PacketsThatWaitAtASliceThatIsForfeitedAskThePool` |
| When the pool's queue shrank, the hole came without its burst | `HoleBridge` keeps a full pool's queue as long as a hole of 6% or more that its meter foresees, and shrinks that by 4% a second. On a long path both figures are smaller | `Holes` |
| The bridge let the burst that it had just measured grow, from 92 to 146 ms in `storms` 259. An owner change then kept it from being repeated | Only a hole that is 300 ms old may be repeated. A pool runs ahead by 50 ms in all, not 70 | `HoleBridge.*`; that seed gets 91.4% |
| A server ran out of memory for held packets, and the tokens that it gave back had used up the pool's time for spreading (`loads` 63000132) | A refund gives that time back too | `Holes` |
| A new slice made its server drop the packets that waited in the bridge's queue | No share in use moves while that queue is long | none of its own |
| The backlog of a time without an owner is no demand, so its cap seemed to have room and let 50 ms of it through at once. With a change of owner a second later, `storms` 253 got 89.6% | A pool that is over 100 ms behind with a backlog runs only 20 ms ahead | `HolesAfterAFault.LeaveRoomForAChangeOfOwner` |
| A full cap kept a third of itself in thin slices, since their reports were stale and low | A full cap gives thin flows no slice | `PlanStory.AThinFlowGetsNoSliceWhileThePoolIsSwampedHoweverLowTheReports` |

In 600 simulated stories of thin traffic at 10 Mbps after one or two faults, 37 had a second under 94% before the third, fifth and sixth fixes. After them 18 of 900 did, and the worst was 90.6%.

**Cost.** After such a burst, smooth traffic at the pool can wait as long as the hole, up to 240 ms, for some seconds. Dense flows stay on the pool meanwhile.

**The lone CUBIC flow** now has [a queue](../tcp.md). Of 16 downloads, 15 had no second under 90 Mbps. One had a second of 78, about when a build began on the same cores. Before that queue, in alternate runs at 100 Mbps, 8 of 16 downloads had a second under 80 Mbps, the worst 56. On `0f7d257`, 5 of 16 did, the worst 43.
In a trace of eight more, three timeouts of 208 ms each came while the flow had no slice, just after the pool had refused 18 to 28 packets. None followed a drop by a slice's guard. Why the pool refused them was not traced, and no fix was tried.
With a round trip of 20 ms, one download of six got 17, 7, 58 and 96 Mbps. Slow start overshot, the pool's queue fell from 280 to 58 ms as the cap turned full, and about 500 packets were refused within 60 ms.
A sender that backs off is owed no floor. [What the fixes cost](../floor-costs.md) has the other runs.

**Tried for it.** Letting the pool's queue shrink only at half of real time, in five downloads of 4 s at a round trip of 20 ms, beside five without, on a busy host. After the first second, the poorest got 53 Mbps with it and 61 without.
Those seconds followed losses of hundreds of packets, after which CUBIC's window took seconds to grow back. It was not kept.

**It has not shown again.** On `1506d335`, 24 downloads of 8 s on two cores of a busy machine had no second under 93.7 Mbps, where 96.5 is the most. So there is no test. Their round trip was under 1 ms.
