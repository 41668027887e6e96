# early-overshoot-is-a-burst: TCP's first overshoot can be blamed on the provider

**How it showed.** In [one of six downloads](loss-is-blamed-on-the-wrong-side.md) through a cap of 50 Mbps, BBR overshot, fell back, and offered 32% and 56% of the cap in its first two seconds. Its loss of 726 kB was a `burst`, and raised `provider_drops`.

**Cause.** No second reached the cap, and then every drop is the provider's. The records hold sums by the sixteenth of a second, which are the same for any sender whose burst a cap had room for.

**Open.** To give all such drops to the customer would hide real losses of bursts. A fix needs a server to record that the sender backed off, which takes a new field. None was tried.

**Test.** `WhoseLoss.KnownIssueAnOvershootThatFallsBack*`.
