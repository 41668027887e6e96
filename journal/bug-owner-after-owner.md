# owner-after-owner: a thin cap stays under its floor while each new owner fails in turn (open)

**How it shows.** `FloorKnownIssue.OneOwnerAfterAnother` pauses whichever replica is the owner every 700 ms. A majority runs throughout. The `storms` seeds 100, 373 and 486 have 3.3 to 3.7 s in which no second reaches 90%, and at worst 39%.

**Cause.** Traffic that needs tokens stops while there is no owner, for 80 to 240 ms each time, and a second cannot make that up. Slices go on.

**Not tried.** Giving thin flows slices while owners change often.
