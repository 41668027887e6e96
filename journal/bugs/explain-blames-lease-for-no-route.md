# `explain` blamed a lease for a missing route

**Found by** the tester of clients and tools (a model).

**How it showed.** A shadow group lost 520 kB while its server had no route. That server had also restarted in the period, and the summary named only the lease. 0.4.0 does so too.

**Cause.** Any second without a lease decided the sentence.

**Fix.** It goes by the seconds in which the bytes were lost. The next hop is named if most were lost with a lease.

**Test.** `CollectedTrafficTest.WhatAShadowGroupLoses*`, and the tester's script.

**Cost.** None.
