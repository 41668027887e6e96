# A TCP flow beside a flood seemed to get half of what it did

**How it showed.** An independent tester ran `scripts/bench-tcp --only floods` before and after the floor's second fixes. With the flood on another server, the flow's median was 17% of the cap against 34%, and lower in 8 of 9 pairs.

**What came of it.** It did not repeat: the medians were 19% after and 18% before. Nothing was changed, and there is no test. Both builds mostly miss the benchmark's target of 40%. [The costs](../floor-costs.md#the-second-round) have each run.
