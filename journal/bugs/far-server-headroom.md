# far-server-headroom: a far server took twice its part of a swamped cap

**How it showed.** `PlanStory.AFarServerGetsNothingThatASwampedPoolIsAskedFor` asked for a slice under 5% of the cap, and got 6%. Its limit had been raised to 10%.

**Cause.** Far servers are cut to the 3% that is kept for them when the pool is swamped. The spare room was reckoned without the pool's unmet asks, so the cut slice was then doubled for headroom.

**Fix.** A far server whose demand is cut gets no headroom. The test is back at 5%.

**Cost.** Such a server has 3% of the cap, not up to 6%, while the near ones can use the rest.
