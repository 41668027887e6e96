# A full cap missed its floor because another cap's tokens ran out early

**Found by** the simulator, as part of [long-path-floor](long-path-floor.md). The fixer of plans (a model) traced it.

**How it showed.** A full cap of 10 or 20 Mbps had seconds of 76 to 90% if its packets also paid a cap with room in another shard, and the allocators were 20 to 48 ms away.
With little overload, a second of 49% was seen.

**Causes.** Large packets queue at the full pool for up to 240 ms, with the other cap's token in hand.

- That token was cut to the short lease *as it stood when the token came*, and so lived about 100 ms of the 226 for which it was lent. While it was fetched again, the full cap's token waited, or was thrown away with the packet.
- The full pool's queue left no time for that second round trip within the packet's hold. A standing queue of just the wrong length then wasted most tokens.

**Fix.** A renewal of the short lease prolongs the tokens that have not run out, up to the end that their owner gave them. That is as safe as a token that comes just after the renewal.
And a pool queues an ask that needs another shard's token for one round trip less.
On a path of over 5 ms, a pool with room also lends such a token for a whole hold, so that it never runs out just as the other comes.

Servers prolong tokens only from level 2. Without the second rule, which an older owner lacks, the first gave a second of 28%.

| simulated schedules under 90%, of 200 new ones; the worst second | before | the shorter queue alone | and prolonged tokens | all three |
| --- | --- | --- | --- | --- |
| The sender's cap is 3 or 10 times as large, on paths of 2 to 48 ms | 22; 77% | 23; 79% | 4; 88.6% | 2; 88.6% |
| It is 1.3 to 5 times as large, and may have other traffic | 23; 49% | 19; 76% | 25; 76% | 19; 68% |

**Tests.** `TokenBesideASlowPool.*`, `*ShortTrainsBesideASlowPool*`, `ProlongedToken.*`.

**Cost.** Each renewal walks the open asks. In the second row, the cap with room lost 0.09% of its other traffic, against 0.08%, and that waited 8.9 ms on average, against 7.3.

**What failed.**

- Without the third rule, `SlowSliceWithRoom.IsNotOverbookedWhile*` fell from 95.4 to 92.8%, and failed: its queue was as long as a token's life. It now has 97.0%.
- The third rule at first went by a server's *slow* round trip, and so acted on short paths with jitter. A token that lives for 280 ms leaves its pool 120 ms for debts, not 270. `storms` 225 got 81%, and 1358 got 58% under its cap. It now goes by the usual round trip. On long paths, that cost stays.
- Fetching a token again that runs out with the other in hand, in place of dropping the packet, gave an empty second.
- More patience with a packet whose token is being fetched again changed nothing.

Before the third rule, 6 of 1,570 new schedules of all families failed, against 5 on `3d890609`. One was mended. `storms` 5000984 began to miss under huge trains, and `zones` 5000042 with 88.2%. Played with eight other draws of its packets, the last missed twice without prolonged tokens, and never with them.

**What remains.** In the second row, the misses that were looked at mostly had a sender over 80% full, which counts as full now and then. Those are [two full caps](long-path-floor.md).
