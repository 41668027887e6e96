# A quick rolling restart of the allocators cost servers their leases

**Found by** the tester of promises (a model).

**How it showed.** Each allocator was stopped as soon as the one before answered 200 on `/readyz`. Servers stopped capped traffic for about
250 ms, and every full cap had a second of 87 to 89.5%. Release 0.4.0 did the same.

**Cause.** An allocator was ready once it began to count heartbeats. But a lease is extended only by a majority whose counts reach back to
its last renewal.

**Fix.** It is ready a lease's length later.

**Test.** `RollingRestart.CostsNoServerItsLease`. With the old rule, each server lost three to five leases in its nine restarts.

**Cost.** An allocator is ready 400 ms later. It answers calls and renews leases as soon as before.
