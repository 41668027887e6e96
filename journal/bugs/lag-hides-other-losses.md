# lag-hides-other-losses: no `provider_drops` while `slice_lag` was the largest loss

**Found** by reading. A full cap that gets 90% is excused its `slice_lag`. But the whole second was excused if that was its largest cause, and none of it otherwise.

**Fix.** Only that cause is left out. The event comes if the others together are over 1% of what was offered, and names the largest of them.

**Test.** `Conditions.SlicesThatLagHideNoOtherLossAndAddToNone`.

**Cost.** Eight more bytes for each cap in a cached listing.
