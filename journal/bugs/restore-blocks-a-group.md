# A restore blocks a group for a moment if it changes its serial

**Found by** the tester of the fixes to state and bills (a model).

**How it showed.** A group is deleted by mistake and made again. A restore gives it its old serial back, and `explain` then says "cap unlimited, then blocked, then unlimited". 0.4.0 did not do this.

**Cause.** A server takes a slot with a new serial for one that another group has got, and [blocks it across the switch](new-group-is-billed-for-deleted-one.md).

**Fix.** The commit need not say that the slot keeps its customer: no import gives a live group's slot to another name. So `TableSwitch` takes a new serial for the same group, and the slot does not rest.

**Tests.** `ReusedSlot.AGroupThatGetsItsOldSerialBack*`, `LimitsBetween.*`. In the tester's steps the group lost no packet in three restores, and `explain` named no block.

**Cost.** A batch that is in hand at the switch is billed to the same customer's other serial. A server that misses the commit and loads a snapshot still cannot tell, and blocks the slot across that switch: `ReusedSlot.KnownIssue*`.
Its snapshot has no names. To go by equal members would bill a packet in hand to a new customer who has got the old one's addresses.

**Tried.** Only a restore makes a slot's serial fall, so a snapshot's lower serial was taken for the same group. That ended the block. But a restore can also bring a deleted group back into a slot that another customer has had since,
and that one's packet in hand was then billed to the restored group. `ReusedSlot.ASnapshotThatGivesTheSlot*` now guards against it. A sound fix needs a mark of each group's name in every table, to spare one batch.
