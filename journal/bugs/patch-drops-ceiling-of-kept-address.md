# A patch dropped the ceiling of an address that stayed

**How it showed.** The tester of clients (a model) swapped a /24 for the /23 round it in one `PATCH`. A blocked ceiling and a minimum inside it were gone.

**Cause.** The removal pruned them before the addition was made.

**Fix.** From level 2 the patched group is pruned once, after both. A patch that takes part of a ceiling's addresses and gives them back is now accepted too.

**Test.** `KeptSettings.APatchKeeps*`.

**Cost.** A caller who relied on the removal must name the ceiling in `remove_ceilings`.
