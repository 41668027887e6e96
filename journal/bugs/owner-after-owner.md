# owner-after-owner: a thin cap stayed under its floor while each new owner failed in turn (open in part)

**How it showed.** Whichever replica was the owner was paused for 300 ms in every 700, while a majority ran throughout. A thin cap got 70%. The `storms` seeds 100, 373 and 486 had 3.3 to 3.7 s in which no second reached 90%, and at worst 39%.

**Cause.** Traffic that needs tokens stops while there is no owner, and a second cannot make that up. Slices go on.
And each loss made the next one longer. A replica grew more patient whenever a deposed owner spoke again within a second, or it had stalled itself, until it waited 240 ms for an owner in place of 80. That is no use against a stall of 300 ms.

**Fix.** Only a stall that the greatest patience would have waited out earns more of it.

**Test.** `OneOwnerAfterAnother.CostsAThinCapATenthAtMost`, which was the expected failure. Five kinds of thin traffic on 8 to 96 servers now get 90 to 91%, where each got 71%. The three seeds were not measured again.

**Cost.** After a long stall, the first short one of 80 to 240 ms unseats an owner, as it does in a calm region.

**Still open.** A second in which two owners are lost holds 83% (`FloorKnownIssue.TwoOwnersLostInOneSecond`): each takes 80 ms to notice, and a new owner cannot make that up, as it does not know what the last second holds. Two would have to be noticed and replaced within 50 ms each, which is one round trip of the longest path that is promised for. Owners that stall for just under 240 ms are still waited for.

**Tried.** Giving the thin flows of a full cap slices, which need no owner. Under the same faults the five kinds got 65 to 94%, and with no fault at all two of them had seconds of 79 and 87%: a slice that carries a few packets a second idles between them.
