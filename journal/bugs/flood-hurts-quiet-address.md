# flood-hurts-quiet-address: a quiet address kept 6 to 50% of its packets beside a flood

**How it showed.** A flood filled a cap, and another address sent a trickle, on the same server or on others.

**Causes.** On the same server, the flood's bytes that were dropped unasked were added to the next ask, whosever it was, so the quiet address was thinned as a flood.
On other servers, the flood's slice left the pool 0.2% of the cap or less, and the flood's own occasional asks took that.

**Fix.** Unasked bytes wait for an ask of an address with the same chance. For 3 s after a light address has asked, slices leave the pool 0.5% of the cap and 24 kB a second, at most 2.5% in all. A server whose slice is its whole part gets nothing from so small a pool, except for light packets.

**Test.** `QuietAddress`, which compares with the same traffic and no flood.

**Cost.** What the quiet address does not use lies idle: a 10 Mbps group gets 97.7% where it got 99.9%, and one of 40 Mbps 99%.

**Tried.** The reserve alone left the quiet address 57% on 10 Mbps. Refusing the flood at pools of any size cost groups with several light addresses 1 to 3%.

**Review.** The tests fail with either part reverted, and both first reproductions pass. But a quiet address that sends over 2% of the cap in thin flows had no protection: the flood's slice is then not all, and its asks filled the pool's guard.
In 8 of 150 random cases that address lost over a tenth, and in the worst about three quarters. While a light address asks, flows with slices now leave a pool of under a quarter of the cap half of its burst, and 6 kB of each second.
The new case of `QuietAddress` fails without that. A large quiet address can still take 3 s to get its whole part, as shares that are in use move slowly.

**A newcomer.** In 5 of 480 seeds of `shapes`, the quiet address had a second with 77 to 89% of its packets, mostly the one that ends 2 s after its start.
The flood had used the pool before it got its slice. Its rate was then taken out of the pooled demand, but its address kept all its weight there, so the newcomer's asks passed for the flood's for over a second.
An address's weight now goes with its bytes: `FloorOfAQuietAddress`. None of those 480 seeds misses now. Four of the five had stopped missing with earlier changes to the planner, so only 1131 was seen to fail without this one.

**A slice beside a long queue.** The simulator found a quiet address with 85% of its packets, in `shapes` 3735. Its slice was a little under its demand, and the flood kept a queue of 30 ms at the pool, where a server with a slice may wait only 23.
A light flow with a slice now passes that queue. `FloorOfAQuietAddress` failed without that. Of 600 new cases one still missed, as it did before: `shapes` 14067, with 25 packets a second on two servers. It was not traced, and after other changes none of the 600 misses.
