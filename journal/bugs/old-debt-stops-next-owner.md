# A pool's old debt stopped its traffic at the next change of owner

**Found by** the simulator: `storms` 1641.

**How it showed.** An owner handed over in order, 2 s after the last repair. A thin full cap passed nothing for 85 ms, and that second held 89.6%.

**Cause.** Faults had left the pool's meter 85 to 90 ms in debt. A full pool spends at its whole rate, so the debt never fell, although its last second was only 7 ms ahead. A new owner must wait out the debt of the last.

**Fix.** A full pool with at least half the cap, whose debt is over 50 ms more than its last second explains, runs 2% slower until it is not.

**Test.** `Floor.HoldsWhenAnOwnerHandsOverLongAfterAFault`, which fails without the fix. On 24 redraws of that schedule the emptiest second rose from 89.8% to 93.4%.

**Cost.** Two points of a cap, for about 2 s after such faults.

**Review.** A pool with under half the cap never repays. That matters less, as the slices go on while a new owner waits out its debt. In 241 simulated runs, 30 to 46% of a full cap's demand was thin, one to three faults came, and then each replica stopped in turn.
No pool's debt stayed over 35 ms for 1.5 s, which is under two points of the cap, and the emptiest second held 92.5%. So nothing was changed.

**Not tried.** Telling the next owner only what the last second explains would cost nothing. But the strict cap's proof rests on that figure, and working it out walks the meter's log for every token.
