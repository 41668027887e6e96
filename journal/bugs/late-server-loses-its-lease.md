# late-server-loses-its-lease: a server that was short of CPU lost its tokens, and then its lease

**Found by** the simulator, once its nodes could share too few cores (a model).

**How it showed.** A fleet of 64 servers with two thirds of the CPU that it needed lost every lease, and forwarded 5% of
its packets.

**Cause.** Tokens and leases ran out while their answers lay unread, and each loss made more messages.

**Fix.** [Several](../late-nodes.md#what-went-wrong): a late server reads before it acts, its tokens live longer, and
answers that it reads late still renew its lease.

**Tests.** `FullMachine.*`, `Lease.OutlastsTurns*`.
