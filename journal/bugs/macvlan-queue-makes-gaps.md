# A macvlan with a queue over a bridge marked sound bills as gaps

**Found by** the second tester of routers (a model).

**How it showed.** Every second with traffic was a gap, though the bill was exact.

**Cause.** What a macvlan sends to a sibling [passes no later hook](macvlan-neighbour-is-not-billed.md). With a queue, all its packets were billed before that, and later drops could not be seen.

**Fix.** The lower device lists the siblings' link addresses, and `SiblingWatch` gives those to the program. Only frames for them are billed at the macvlan. The kernel sends no notice of a new sibling, so one that comes up under traffic makes a gap.
An ipvlan adds no address, and a VXLAN device lists none. With a queue, those layouts keep their gaps, and are now named as unproved.

**Test.** `MacvlanWithAQueue.*` in `test_attach_exits.py`. No ipvlan was tried, as the tests' kernel has none.

**Cost.** One dump every 0.1 s for each such lower device, and a look-up for each packet there.
