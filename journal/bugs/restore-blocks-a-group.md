# A restore blocks a group for a moment if it changes its serial

**Found by** the tester of the fixes to state and bills (a model). **It is open**.

**How it shows.** A group is deleted by mistake and made again. A restore gives it its old serial back, and `explain` then says "cap unlimited, then blocked, then unlimited". 0.4.0 did not do this.

**Cause.** A server takes a slot with a new serial for one that another group has got, and [blocks it across the switch](new-group-is-billed-for-deleted-one.md).

**Why it is open.** Servers know no names, so the commit would have to say that the slot keeps its customer. That was not tried. The block stays, as without it a new group is billed for a deleted one.

**Test.** `LimitsBetween.KnownIssue*`.
