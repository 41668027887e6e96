# `keep-slices` kept nothing of a cap on its pool

**Found by** a tester (a model), from the packets.

**How it showed.** One of four servers carried 92% of a full cap, and another a trickle. Without the control network the first fell to 24%.

**Cause.** Such a cap is served by tokens, and the server had no slice.

**Fix.** A gate keeps a running mean of what it sends on tokens, which counts as part of its slice under that policy.

**Test.** `KeepSlices.KeepWhatTokensGaveBesideATrickleOnAnotherServer` in `tests/sim`.
