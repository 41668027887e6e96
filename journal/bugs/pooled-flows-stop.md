# pooled-flows-stop: a flow under its even share stops for 0.6 s when the majority dies (open)

**How it showed.** An independent tester sent one smooth flow at 30% of a 10 Mbps cap through one of three servers, and killed two allocators. Nothing passed for about 600 ms, and over 200 packets were lost. `0f7d257` does the same.

**Cause.** A thin flow gets no slice of a cap that is nearly full. It lives on tokens, which end with the owner, and it may take its even share only once the pledges prove that nobody is above theirs.
A server cannot tell that its owner is dead and not merely cut off from it, so sending sooner could pass the cap. All thin flows of a full cap stop likewise.

**Test.** `FloorKnownIssue.PooledFlowsWhenTheMajorityDies`.

**Tried.** Giving such a flow what is spare, if that covers its rate, mended the tester's case. It took 12% off the loss in 300 random outages, and left the simulated peak workload as it was.
But a cap that then turned full of trains had a lower floor: 96.5% in the mean of 400 seeds, against 97.2%, and `storms` 146 fell under 90%. The floor is promised and this is not, so it was undone.
[Paying in advance](../pay-in-advance.md) has since mended that case, and others up to about 85% of a cap.
Slices for the thin flows of a full cap [miss the floor with no fault at all](owner-after-owner.md).

**Under the policy `even-shares`.** The second of 37% that the second checker saw as that policy took over fits this cause. The policy begins 700 ms after a server is cut off, and thin flows have no slice to use until then: `StandingPolicy.KnownIssueEvenSharesFollowTheTokens*`.
To begin sooner would pass caps in brief partitions, which the policy does not do now. It was not tried.
