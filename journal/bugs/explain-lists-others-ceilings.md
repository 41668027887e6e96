# `explain` buried its summary under other addresses' ceilings

**Found by** a reviewer of earlier fixes (a model).

**How it showed.** After a change to 4,000 ceilings, `explain` of one address printed 200 rows about others first.

**Cause.** It listed every change of the address's group.

**Fix.** It leaves out the ceilings that do not overlap the address, and the command prints the last 20 rows, as the page does.

**Test.** `Changes.OfOtherAddressesCeilings*`.

**Cost.** None.
