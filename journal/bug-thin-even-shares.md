# thin-even-shares: without a majority, single seconds get 68 to 88% of cap ÷ N (open)

**How it shows.** `FloorKnownIssue.ThinEvenShares`: 9,000-byte packets on 96 servers, where a second of the even share has room for one. Some seconds are empty.
`FloorKnownIssue.TrainsOnEvenShares` shows it for trains, as the second checker does on real processes (85 to 88%), and `ThinShare.KnownIssue*` for mixed sizes, with 1 and 16 poor seconds in 3,000.

**Why no design keeps every promise.** Without an owner a server may pass no more than cap ÷ N in any second, so each packet must leave just over a second after the last. It must then have arrived in the 300 ms before, and at random one such span in four has none.
Only a longer hold would fill it, and that breaks the bound on holds. [The safe share](safe-share.md#poor-seconds) has the other cases, and what was tried for them.

**Trains.** The same holds for trains that are large for the share, even if every second is offered more than it. A share that is never passed, and never short by over a tenth, must send in each stretch about what it sent a second earlier.
A pause of 700 ms leaves 400 ms with nothing to send. A limiter cannot know where in the second that will fall, so it would have to send under a tenth in every 400 ms, which is a quarter of the share.

`storms` 9004999 is the first case again: the share has room for its first packet 0.7 s after the grace, and the outage's scored part ends 0.2 s later.

The [margin between bursts](bug-bursts-lack-a-margin.md) added a rare second of 88.2% for mixed sizes, which is mended on the seed that showed it.
A review played 20 more seeds, and 10 have a second of 89.7%: `FloorKnownIssue.MixedSizesOnEvenShares`.
