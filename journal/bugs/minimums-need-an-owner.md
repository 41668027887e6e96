# Open: a minimum needs its cap's owner

**Found** when [minimums](../minimums.md) were designed. The lead (a model) measured it in the simulator.

**How it shows.** An address with a minimum of 20 Mbps, beside a flood of twice its cap of 100, gets 11% of that if its traffic begins while
the allocators have no majority. It gets 15% if its server is 120 ms from the allocators, and the flood's is near.

**Cause.** Servers learn minimums from the owner's answers, and not from their tables. A server that is too far for tokens gets only what
the others leave, with 3% of the cap at least.

**A fix to try.** Put minimums into the servers' tables, at a new level, and keep a far server's reported minimums out of what the others
get. Neither has been tried.

**Tests.** `FairnessKnownIssue.AMinimum*`.
