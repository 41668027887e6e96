# A slow slice of a cap with room wasted the tokens of a full cap

**Found by** the simulator: `storms` 3571, 5 s after the last fault.

**How it showed.** A cap of 10 Mbps was offered twice that in packets of 9,000 bytes, at random on two servers. One second held 124 packets of 139, or 89.3%. Most redraws of that schedule got 91 or 92%, and one in six missed the floor.
The pool's lead grew from 20 to 73 ms within 4 s, while its queue was almost never empty.

**Cause.** The pool was not at fault: the same flow from outside any group got 96%. But this one came from a group with a cap of 40 Mbps, which had room, and so still had its default slices. Such a slice paid for one packet in 65 ms, and that cap's pool for the rest.

- A packet that has waited long for a token gives its time at slices to others. Every packet here waited that long, in the full pool's queue, so the slice took in more than it could pay for.
  A trace showed them waiting up to 107 ms for its guard, with tokens that last about 33 ms.
- A slice also paces what it sends. When the full pool's queue shrinks, packets come out of it closer together than the slice took them in, and waited there again.

Either way the packet held up those behind it, and their tokens were used late or not at all. The pool made up for each such gap with a burst, and its guard for each burst with a hole. That is why the lead grew.
It takes no fault, and no jumbo packets: 4,000 bytes will do, or trains of 1,500. It is worst where the other cap is 3.5 to 5.5 times as large, which leaves its default slices standing and too little room to enlarge one.

**Fix.** Beside a full cap, a slice of a cap with room that needs over 2 ms for a packet, or for its usual train, goes on counting the packet while it waits. Once the packet has a token, only the slice's meter can hold it back. The meter's rules, on which the cap rests, are unchanged.

**Tests.** `Redrawn/RandomJumboPacketsOnASmallCap.*` plays the schedule and 15 redraws; 12 of the 16 fail without the fix. `SlowSliceWithRoom.*` has three stories without faults, which got down to 77, 85 and 82%. Without the second half of the fix alone, one seed of one story fails.
`scripts/check-seeds` no longer passes over any miss.

**Measured** on seeds that nothing was tuned on. The figure is each run's emptiest second. Trains were counted last, and only the two rows that name them were measured again.

| schedules | runs | under 90% before | after | mean, % |
| --- | --- | --- | --- | --- |
| Redraws of `storms` 3571 | 40 | 7, down to 84% | 0, the least 95.8% | 91.6; 96.9 |
| A flow on up to three servers, from or to a cap 3.5 to 5.5 times as large | 200 | 14, down to 85% | 0 | 96.5; 97.7 |
| The same, with small packets among the large | 200 | 10, down to 78% | 0 | 96.7; 97.6 |
| Large packets at only about 105 to 125% of the cap, on 6 to 15 servers | 300 | 47, down to 55% | 0 | 94.5; 97.4 |
| Any size or train, the other cap 1.5 to 20 times as large, paths of up to 36 ms | 300 | 2, down to 83% | 0 | 97.5; 97.6 |
| Trains of 3 to 16 full packets on 3 to 10 servers. "Before" has the fix for single packets | 200 | 5, down to 81% | 0 | 97.5; 98.1 |
| Two caps of about the same size | 150 | 1 | 1 | 97.5; 97.5 |

The one miss between equal caps is the same run both times: 88.6%, for [jumbo packets between two full caps](long-path-floor.md).

**Cost.** Such a slice may run further into debt, which delays its next move. Its cap's pool gets the asks for what the slice now turns away.

**Tried.**

- In the pool, before the cause was known: catching up by one packet less, or running 2% slower while in debt. Of 40 redraws 8 and 4 still missed.
- Paying the cap with room by tokens too, whenever a full one must be asked. It mended this schedule, but 13 of 800 other runs missed the floor, against 1.
- Only slices that need over 10 ms for a packet. That left 5 misses in 600 runs, down to 62%.
- The first half of the fix alone. That left 3 misses in those 600, down to 76%.
