# thin-even-shares: without a majority, single seconds get 68 to 88% of cap ÷ N (open)

**How it shows.** `FloorKnownIssue.ThinEvenShares`: 9,000-byte packets on 96 servers, where a second of the even share has room for one. Some seconds are empty.
`FloorKnownIssue.TrainsOnEvenShares` shows it for trains, as the second checker does on real processes (85 to 88%), and `ThinShare.KnownIssue*` for mixed sizes, with 1 and 16 poor seconds in 3,000.

**Why no design keeps every promise.** Without an owner a server may pass no more than cap ÷ N in any second, so each packet must leave just over a second after the last. It must then have arrived in the 300 ms before, and at random one such span in four has none.
Only a longer hold would fill it, and that breaks the bound on holds. [The safe share](../safe-share.md#poor-seconds) has the other cases, and what was tried for them.

**Trains.** The same holds for trains that are large for the share, even if every second is offered more than it. A share that is never passed, and never short by over a tenth, must send in each stretch about what it sent a second earlier.
A pause of 700 ms leaves 400 ms with nothing to send. A limiter cannot know where in the second that will fall, so it would have to send under a tenth in every 400 ms, which is a quarter of the share.

`storms` 9004999 is the first case again: the share has room for its first packet 0.7 s after the grace, and the outage's scored part ends 0.2 s later (`FloorKnownIssue.ABriefOutageOnThinEvenShares`).

## Mixed sizes

The [margin between bursts](bursts-lack-a-margin.md), and the rule for dropping that came with it, left a second of 89.7% in 10 of 20 seeds of one story, where 4 had missed before. A review found it.

**Causes.** A paced share could run a whole lump ahead, so two long packets left together, and a second later the window lacked both. And the rule dropped long packets for a short one, though the guard opened for more of them before others had come.

**Fix.** It runs 0.85 of a lump ahead, and the rule looks two arrivals ahead, not one and a half.

**Test.** `ThinShare.OfLongAndShortPacketsRarelyHasAPoorSecond` had 64 poor seconds in 3,000, and allows 20.

| case | before | after |
| --- | --- | --- |
| Seeds of the story that miss, of 20 | 10 | 2 |
| 131 random mixes on one policer, 400 s each: poor seconds in windows of 1 s | 6,467 | 5,697 |
| The same in windows of 1.01 s | 785 | 707 |
| Their mean, of cap ÷ N | 96.6% | 96.4% |

The two numbers were chosen on these runs. What is left is mostly lulls, in which no queue of 300 ms has a long packet to send: `FloorKnownIssue.MixedSizesOnEvenShares`.

**Tried.** With 0.75 of a lump, two full caps that share packets had 56 poor seconds, not 16. Without the rule, jumbo packets beside short ones had 22, not 1. Deciding just before the guard opens gained nothing.
Letting a short packet pass a long one of another flow would need no drop, and was not tried.

## The mean of an outage in trains

The second checker saw 82% over a stretch of an outage on a starved host, in trains worth 576 ms of the share. That is no regression. One policer was given those trains for 600 s, and stalled at random about every 200 ms. These are its poorest 2.5 s, with one packet allowed for:

| stalls of up to | `0f7d257` | `f27e446` |
| --- | --- | --- |
| none | 88% | 89% |
| 30 ms | 86% | 81% |
| 100 ms | 81% | 81% |
| 200 ms | 65% | 58% |

Without stalls the whole run got 98% on both, and with them the later commit got up to 0.7 points less. `ThinShare.InTrainsHasNoPoorStretch` keeps the case.

`ThinShare.InTrainsHasNoPoorStretch` has passed since the changes that brought [pacing](dip-after-a-move.md), and is now an ordinary test. The other cases still show.

## A reserve that took most of the share

`storms` 149 with the random planner, at `401b9354`, left a server 44% of its even share, though its flow was under that. Stale advice called its address overdrawn, and such packets leave seven eighths of the burst to others.
A thin share with room has a burst of 0.65 s, and the guard kept that reserve out of every second. It is now under 9% of a second: `ShaperStory.WhatIsKeptForOtherAddressesDoesNotCostTheFloor`.
