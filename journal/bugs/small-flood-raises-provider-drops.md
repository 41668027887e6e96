# small-flood-raises-provider-drops

**How it showed.** A tester flooded four caps of 1 and 2 Mbps in a healthy region, on two busy cores. They got 98 to 99% of their caps. In 95 s, `provider_drops` began nine times, for `slice_lag`. 0.5.0, beside it, raised none. It was never released.

**Cause.** Such a cap has a second of 95 to 97% now and then. `explain` has always called that shortfall the provider's. Since events [go by the same rule](loss-is-blamed-on-the-wrong-side.md), it was over their limit of 1%.

**Fix.** A full cap that gets the promised 90% raises no event for `slice_lag`. Other causes still do. To change the rule itself would have hidden a real loss from `explain`.

**Test.** `Conditions.SlicesThatGiveAFullCapItsFloor*`.
