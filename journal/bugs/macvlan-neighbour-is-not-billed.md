# Packets between macvlans over a bridge were not billed

**Found by** the second tester of routers (a model).

**How it showed.** 7.5 MB delivered, none billed, and no gap.

**Cause.** The macvlan left the bill to the device below, which a frame for a sibling never passes.

**Fix.** Such a device traces each packet, and bills it if no program below has read its note. One with a queue of its own [goes by addresses](macvlan-queue-makes-gaps.md).

**Test.** `Packets.test_bills_what_a_macvlan_sends_to_its_sibling_*`.

**Cost.** A copy of each member's packet there.
