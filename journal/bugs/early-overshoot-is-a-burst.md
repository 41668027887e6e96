# early-overshoot-is-a-burst: TCP's first overshoot can be blamed on the provider

**How it showed.** In [one of six downloads](loss-is-blamed-on-the-wrong-side.md) through a cap of 50 Mbps, BBR overshot, fell back, and offered 32% and 56% of the cap in its first two seconds. Its loss of 726 kB was a `burst`, and raised `provider_drops`.

**Cause.** No second reached the cap, and then every drop is the provider's. The records hold sums by the sixteenth of a second, which are the same for any sender whose burst a cap had room for.

**Tried,** in `c6d10da2`: a burst is the sender's fault if the second before was empty, and the next has more traffic and no drops. That gave this download's 12% of the cap to the sender, and broke none of the older tests of bursts and `explain`.
But it also gave it the lost half of a key frame that opens a stream at a quarter of its cap, which never backs off. It was undone, and that case is now `WhoseLoss.ABurstThatOpensALightStream*`.

**Why no rule on rates can do it.** Let a sender that never backs off replay the download's packets, at the same times. No sliding second reaches its cap, so all that it loses is lost below the cap, and must show as the provider's. Every server records the same sizes and times for both.
Only the packets' headers differ. To go by those would blame a customer for using TCP, for packets that its cap had room for. So the label is true by [its definition](../../docs/explain.md#whose-loss-it-is), and what is left to mend is the loss.

**Test.** `WhoseLoss.KnownIssueAnOvershootThatFallsBack*`.

A second model read this argument and found it sound, as no sliding second within those two can hold over 88% of the cap. It follows that the expected failure asks for a label that the manual's rule forbids, so only a cure of the loss can close this.
