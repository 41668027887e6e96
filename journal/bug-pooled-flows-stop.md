# pooled-flows-stop: a flow under its even share stops for 0.6 s when the majority dies (open in part)

**How it showed.** An independent tester sent one smooth flow at 30% of a 10 Mbps cap through one of three servers, and killed two allocators. Nothing passed for about 600 ms, and over 200 packets were lost. `0f7d257` does the same.

**Cause.** A thin flow got a slice of three times its rate, or none. Without a slice it lives on tokens, which end with the owner, and it may take its even share only once the pledges prove that nobody is above theirs.

**Fix.** A flow for which that much does not fit gets what is spare, if that covers its rate.

**Test.** `LostMajority.CostsAThinFlowNothingIfItsCapHasRoomForItsSlice` lost 222 packets before.

**Cost.** In 300 random simulated caps with room, grants rose by 31% and asks fell by 14%, and the loss was the same: 150 packets of 891,000, against 148. In 300 more that lost their allocators, it fell by 12%. The simulated peak workload's shortfall went from 0.092 to 0.093%, on one seed.

**Still open.** Thin flows that add up to over about a third of their cap, and all those of a full cap, still use the pool, and stop for that long: `FloorKnownIssue.PooledFlowsWhenTheMajorityDies`.
A server cannot tell that its owner is dead and not merely cut off from it, so sending sooner could pass the cap. Slices for all of them would not stop, but [miss the floor with no fault at all](bug-owner-after-owner.md).
