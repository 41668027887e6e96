# A node that moved to IPv6 and back was lost

**Found by** the tester of the latest fixes (a model).

**How it showed.** A region moved from IPv4 to IPv6, and its allocators then went back to the roster's addresses. No server got a lease.

**Cause.** A node that [recalls a peer's address](second-move-stops-traffic.md) waited to hear from the roster's. A peer of the other family
speaks from another socket, so that never happened.

**Fix.** While it goes by a recalled address, it also asks at the roster's. That costs one datagram for each such peer at each check.

**Test.** `RecalledNode.IsAlsoAskedAtTheRostersAddress`.
