# A new region's first bill had a false gap if its servers started first

**Found by** the fixer of bills (a model), while it traced a test that had failed once on busy cores.

**How it showed.** The servers of a new region started 10 s before its allocators. The first interval kept a gap of `unknown` from its start to the founding, though its bytes were exact: in 3 runs of 3.

**Cause.** A statement that shows a lease or bytes, and begins before the founding, is taken for [a lost region's](lost-books-forget-servers.md). A server's wait for the allocators and its first leased seconds shared one statement. The earlier test of this case never gave those servers a lease.

**Fix.** A statement with neither is closed before the first second that has a lease or bytes. Dating it by its first lease in the book would have missed bytes from before that lease.

**Test.** `LostServersTest.NorDoServersWhoseFirstLease*`. The case on real processes has no gap in 3 runs of 3.

**Cost.** At most one more statement after a start or an outage.

## The test that led to it

`Billing.WhatIsForwardedJustAfter*` failed in 4 of 260 runs in which nodes were stopped at random for up to 4 s, and in none of 120 with stops of 0.3 s. One failure was the bug above, and one was not examined. In the other two the test was wrong: it took a ready server to have its table, but on trial a server is ready after 3 s without one. Their bills lacked over 220,000 bytes, so the gaps were right. The test now waits for the table.
