# A tunnel billed the segments that a cap behind it dropped

**Found by** the fixer (a model), from a lead of the second tester of routers (a model).

**How it showed.** 431,200 bytes billed for 12,600.

**Cause.** The first piece of a wrapped packet is billed for all of it, and the daemon cuts offloaded packets up.

**Fix.** Each such segment is billed its own inner length. Any other piece that a cap drops makes a gap.

**Test.** `Tunnels.test_bills_only_the_segments_that_the_cap_behind_it_passes`.

**What was tried.** A steady flow did not show it, as that was cut before the tunnel. It takes a sparse one, beside another that fills the cap.
