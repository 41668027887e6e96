# thin-even-shares: without a majority, single seconds get 68 to 88% of cap ÷ N (open)

**How it shows.** `FloorKnownIssue.ThinEvenShares`: 9,000-byte packets on 96 servers, where a second of the even share has room for one. Some seconds are empty.
`FloorKnownIssue.TrainsOnEvenShares` shows it for trains, as the second checker does on real processes (85 to 88%), and `ThinShare.KnownIssue*` for mixed sizes, with 2 and 16 poor seconds in 3,000.

**Why no design keeps every promise.** Without an owner a server may pass no more than cap ÷ N in any second, so each packet must leave just over a second after the last. It must then have arrived in the 300 ms before, and at random one such span in four has none.
Only a longer hold would fill it, and that breaks the bound on holds. [The safe share](safe-share.md#poor-seconds) has the other cases, and what was tried for them. Nothing more was tried.
