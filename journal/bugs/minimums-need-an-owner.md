# minimums-need-an-owner: an address got a tenth of its minimum on a far server, or in an outage

**Found by** the lead (a model), in the simulator, when [minimums](../minimums.md) were designed.

**How it showed.** An address with a minimum of 20 Mbps, beside a flood of twice its cap of 100, got 11% of that if its traffic began while the allocators had no majority. It got 15% if its server was 120 ms from the allocators, and the flood's was near.

**Cause.** Servers learnt minimums only from the owner's answers. And the plan gave servers that are too far for tokens only what the others left, with 3% of the cap at least.

**Fix.** From level 2, minimums are in the servers' tables. On an even share, a cap with minimums tells its addresses apart without any advice, and its queue leaves 100 ms for the packets that go first. The table also ranks an address's first packet, before the owner has answered.
Far servers get their traffic within minimums before the rest is shared, with a margin of up to 3% of the cap, as no token takes what overflows.

**Test.** `AMinimum.IsKeptIfItsTrafficBeginsInAnOutage` and `AMinimum.IsKeptOnAServerThatIsTooFarForTokens` were the expected failures. `ServersMinimums.*` follows changes, imports and copies.
Of 400 random cases, half of each kind, 5 have a second under 90%. All five are on [thin even shares](thin-even-shares.md), with minimums of under 50 packets a second.

**Cost.** Each server keeps all minimums in memory. Up to 3% of a full cap can lie idle on a far server.

**What failed first.** The first version passed both tests, and missed in 9 of 120 random cases.

- Packets within minimums that fill a slice wait only as long as light ones, as the pool has the rest. Without a pool they now keep their rank.
- With the margin, a far slice had room, and so got a lane that samples no addresses. The owner then saw no traffic within the minimum, and cut the slice to 3%, about once a second. Such a slice now gets no lane of that kind.

**Two gaps that the fix's tester (a model) found on real processes.**

- An upgraded region had no minimums in its tables, as all servers load theirs before `upgrade finish`. The change that raises the level now carries them: `ServersMinimums.ComeOnlyWithTheSecondLevel`. Its first version [stalled the allocators, and left out an import that was under way](finish-stalls-allocators.md).
- A minimum of under 20 packets a second got as little as nothing on a far server. So thin a flow was never reported, as it usually has the pool. Without a pool, a packet with a minimum now causes a report, however rough: `AMinimum.OfAFewPacketsASecond*`, which had 3 to 51% before. At 100 and 200 kbps this was a regression, as 0.4.0 passes 90 to 98%. How the first fix caused it was not traced. The tester's script now gives 98% or more, in five runs of five.

**Still open.** Ten or twenty jumbo packets a second, at random times, get 86% on a far server: `FairnessKnownIssue.AMinimumOfAFewJumbo*`. It was not traced.
