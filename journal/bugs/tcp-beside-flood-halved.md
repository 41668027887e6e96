# A TCP flow beside a flood got far less than its half

**How it showed.** An independent tester ran `scripts/bench-tcp --only floods` before and after the floor's second fixes. With the flood on another server, the flow's median was 17% of the cap against 34%, and lower in 8 of 9 pairs.

**What came of it.** It did not repeat: the medians were 19% after and 18% before. Nothing was changed, and there is no test. Both builds mostly miss the benchmark's target of 40%. [The costs](../floor-costs.md#the-second-round) have each run.

**Since 0.4.0.** A tester (a model) saw one CUBIC flow get 14 to 48 Mbps of its fair 48, beside a flood on another server. Ten more flows on 0.4.0 got 18 to 46, with a mean of 38.
On the same five cores, ten on `d1b63b6b` got 42 to 49, with a mean of 46, and five beside a flood on all servers got 45 to 50. Which change did that was not traced: [TCP's longer queue](tcp-bursts-miss-the-floor.md) is the likeliest.

**It came back.** A later run of the reproduction, on three cores of a busy machine, gave 48.0, 49.7, 0.6, 38.6 and 27.4 Mbps.

**Cause.** The lead (a model) printed each plan and each dropped TCP packet on real processes. As the flood began, the flow lost a window and paused, and the flood's slice took the whole cap within 30 ms.
The flow then came back through the pool, which the plan sized at its rate plus 2% of the cap. TCP offers only what it is given, so it gained about a tenth of the cap a second, with next to no drops.
Its queue should have counted as demand, but the flood's overflow made the pool's traffic look like mostly UDP.

**Fix.** For TCP under its fair rate, the pool takes in a window as if the cap had room, and counts its queue as demand (`TcpBacklog`). A sliced flood's asks no longer hide the TCP.

**Test.** `TcpThatHasBackedOff.*`. The simulator's TCP never backs off, so it checks only that a window passes at once.

| four cores of a busy machine; five flows each | mean Mbps | worst flow |
| --- | --- | --- |
| before | 39.3 | 22.5 |
| only the flood's asks left out | 31.1 | 15.0 |
| after, three runs | 48.6, 48.1, 48.8 | 43.6 |
| after, with the flood on all servers | 47.0 | 41.5 |

**Cost.** In 400 simulated cases of TCP trains beside a flood, the emptiest second fell by 0.2 points on average, and no more cases missed the floor.

**What failed.** On paths of 40 ms the same rule gave three new misses of the floor in those cases, as moving shares lie idle. So it acts only within a round trip of 5 ms, and a flow on a longer path may still take seconds to recover. That was not measured.

## A flood on the flow's own server (open)

Of 37 flows of 3 s on real processes, three got 37 to 39 Mbps and the rest 44 to 52. Each sent 1 to 7% of its segments again.

**Cause.** A trace of twelve flows had 50 pauses of over 100 ms. In the four that were read, the flow had run at over 1.25 times its fair rate, and so ceased to be light. The slice then refused most of a window at once, and the sender waited out its timeout.
TCP's longer queue would prevent that, but the flood makes the slice's traffic mostly UDP.

| tried, on twelve flows each | pauses | mean Mbps | worst flow |
| --- | --- | --- | --- |
| Nothing | 50 | 47.2 | 38.4 |
| Counting little of a flood that is dropped, so that the slice gets TCP's queue | 4 | 44.0 | 29.1 |
| Ranking TCP's fair packets as light ones | 9 | 45.6 | 31.4 |

Both end most timeouts, but gave the flow less. Why was not traced, and neither was kept.

**Test.** `TcpBesideAFloodOnItsServer.KnownIssue*` shows the lost window.
