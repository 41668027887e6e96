# A full cap was said to ease while the leader could not hear its server

**Found by** the tester who checked clients' records (a model).

**How it showed.** Only the link between a server and the leader failed. The log got a false `cap_eased`, and then a second `cap_full`.

**Cause.** A second without that server's answer counted as one without drops.

**Fix.** A second that lacks a running server counts towards no end. A server that no allocator hears, or whose disk fails, holds nothing up.

**Tests.** `Conditions.SecondsThatLackARunningServer*`.

**Cost.** The ends of all caps' conditions wait for as long as that link is down.
