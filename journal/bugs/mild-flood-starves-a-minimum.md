# mild-flood-starves-a-minimum: a flood of 110% took more from a minimum than one of 200%

**Found by** the tester who checked a record of clients' traffic (a model).

**How it showed.** Beside one address that was offered 110% of the cap, another got 64 to 81% of its minimum, and 36% at a round trip of 40 ms. A quiet address without a minimum lost as much.

**Cause.** An address in credit and within 1.25 times the fair rate was light. A lone flood's fair rate is nearly the whole cap, so it was light too, and no rank was left to put others before it.

**Fix.**

- Traffic within a minimum has [a rank of its own](../minimums.md#a-rank-of-its-own).
- An address is light only if it is clearly less overloaded than the cap as a whole. The 30% that TCP's queue adds to the cap's demand is taken out first: without that, a flood of TCP at 120% was still light.
- At a queue of TCP, light packets had only 5 ms more than others, which one jumbo packet can take. They now have the usual 15 ms. By itself, that took the quiet address's misses from 8 to 2.

**Test.** `MildFlood`, from 101% of the cap, with and without a minimum, at round trips of 0 and 40 ms. The first reproduction now has 100%, and a poorest second of 98%, at both.

| new random cases in the simulator: floods of 1.01 to 10 caps, jumbo packets, TCP, round trips of up to 40 ms | have a second under 90% | under 80% | mean use of the cap |
| --- | --- | --- | --- |
| 160 with minimums, before; now | 41; 7 | 18; 1 | 98.8%; 98.8% |
| 120 with a quiet address, before; now | 34; 7 | 18; 2 | 98.9%; 98.9% |

**Cost.** A light packet can wait 10 ms longer in a queue of TCP, and one within a minimum up to 100 ms longer than others, where it would have been dropped.

**What still misses.** Most of those cases have jumbo packets that come at random times, a few dozen a second, or a round trip of 40 ms. At 40 ms, four of the 160 also miss the group's floor, all with jumbo packets, where one did.
