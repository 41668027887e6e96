# Open: a full cap is shared unevenly between bursty and smooth traffic

**Found by** the benchmark at peak, where two servers' losses lay 19 points apart.

**How it shows.** In the simulator, one address got smooth traffic through one server and trains through another. Their losses lay 18 points
apart, for a target of 10.

**Cause.** The smooth flow has a slice with a short queue, and the trains use the pool's long one. No fix has been tried.

[Fairness](../fairness.md) has the other uneven cases that are known.

**Test.** `FairnessKnownIssue.ServersWithBurstyAndSmoothTrafficLoseAlike`.
