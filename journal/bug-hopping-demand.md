# hopping-demand: a flow that keeps moving gets half of its cap on a long path

**Open.** `FloorKnownIssue.DemandThatHopsOnALongPath` shows it.

**How it shows.** One flow of 1.5 caps moves to another server every 250 ms, on control paths of 48 ms. It gets 45% of the cap in the simulator, and got 54% on real processes ([finding 30](independent-check.md)), as it did at 0f7d257.

**Cause, by reading.** A share [changes hands](../docs/slices.md#a-move-step-by-step) in the time to notice and two round trips, and carries nothing meanwhile. Here that is about half of each stay.

No fix was tried. Leaving such a cap in the pool would cost one round trip for each packet and no hand-over, but a dense flow's asks are what [swamps the owner](bug-asks-swamp-the-owner.md).
