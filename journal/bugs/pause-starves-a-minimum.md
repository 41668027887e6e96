# An address loses traffic within its minimum after its server has stalled (open)

**Found by** the tester who checked a record against every promise (a model).

**How it shows.** An address was offered 0.8 Mbps, within its minimum of 1, beside floods. In the three half seconds after its server had paused, it got 55, 77 and 88%. If the server keeps stalling, the loss goes on. Release 0.4.0 does the same.

**Causes.** For 1.5 s after a silence a server gets no slice, and a full pool gives it only what the others leave, as its tokens may be lost. That rule makes no exception for minimums.
And if the server [keeps falling silent](flapping-server.md), other servers' slices are planned without its demand, minimums included.

**Tests.** `FairnessKnownIssue.AMinimumOnAStallingServer*`, one for each cause. In 30 simulated cases, the address got as little as 10% between stalls.

**Not tried.** Planning for such a minimum would leave its share idle in each stall, which is what once held a cap to 52%.
