# `status` called a region healthy that no longer tolerated a dead zone

**Found by** the author of [zones](../zones.md) (a model).

**How it showed.** Under `tolerated_dead zone`, one of three zones was removed. `status` said healthy, though the death of either other would hold every cap to even shares.

**Cause.** It asked only whether enough servers stay to vouch now.

**Fix.** It also asks whether enough would with one zone dead, and names the problem and both remedies. The removal is still allowed, as a zone that is gone for good must be removable.

**Test.** `ThreeZones.StatusSaysWhenNoFurtherZoneMayDie`.

**Cost.** `status --check` fails in such a region until its limits or servers change.
