# The page showed no traffic under an outage policy

**Found by** the tester who tried the status page as a new user (a model).

**How it showed.** Two servers forwarded 30 Mbps by `even-shares`, and the page said "Forwarded 0 bps". Rates and `explain` lacked those servers too.

**Cause.** Such a second is a gap in the bill, and was marked like one whose bytes have no group, which the server does not log. The page then gave the sum over the idle servers as the region's.

**Fix.** Those seconds are logged, and stay gaps. A sum that lacks a server which may be running is shown with `≥`, or as unknown.

**The same mistake.** A first or a very late sample whose bytes the kernel may have dropped lost its gap. Both kinds of doubt now go through `Sample::is_doubtful()`.

**Tests.** `PageUnderAPolicy.*` and `PageFigures.NoTrafficIsUnknown*`.

**Cost.** None.
