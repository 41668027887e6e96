# A TCP flow beside a flood seemed to get half of what it did

**How it showed.** An independent tester ran `scripts/bench-tcp --only floods` before and after the floor's second fixes. With the flood on another server, the flow's median was 17% of the cap against 34%, and lower in 8 of 9 pairs.

**What came of it.** It did not repeat: the medians were 19% after and 18% before. Nothing was changed, and there is no test. Both builds mostly miss the benchmark's target of 40%. [The costs](../floor-costs.md#the-second-round) have each run.

**Since 0.4.0.** A tester (a model) saw one CUBIC flow get 14 to 48 Mbps of its fair 48, beside a flood on another server. Ten more flows on 0.4.0 got 18 to 46, with a mean of 38.
On the same five cores, ten on `d1b63b6b` got 42 to 49, with a mean of 46, and five beside a flood on all servers got 45 to 50. Which change did that was not traced: [TCP's longer queue](tcp-bursts-miss-the-floor.md) is the likeliest.

**Still open.** A later run of the reproduction, on three cores of a busy machine, gave 48.0, 49.7, 0.6, 38.6 and 27.4 Mbps.
