# A test of a silent neighbour once billed a packet too many

**Found by** the first full CI of 0.4.0, which was then run again.

**How it showed.** `test_nor_does_a_silent_neighbour_on_a_link_without_stamps` billed 3,698 packets where 3,697 had arrived. In 48 runs on crowded cores, 10 bills were too high, by 4 to 151 packets.

**Cause.** Linux dropped packets that waited for the neighbour, and a link without stamps [cannot tell a drop from a departure](own-queue-drops-are-billed.md). The scene was meant to have no drop.

- `ip neighbour flush` repeats until it finds nothing. Its second round deletes the new entry, with the packets that wait there. One of the ten runs logged that round, and it fits the single packet of the CI.
- The neighbour's queue holds about 90 such packets, and a server that has waited for a core can send more before it sees the stall. That is inferred for the other nine.

**Fix.** The test makes the neighbour unknown without a flush, and gives its queue room for all. Its checks are unchanged. A new test drops waiting packets on purpose, and asks for a gap: `test_what_a_silent_neighbour_drops_on_a_link_without_stamps_is_a_gap`. The product is unchanged.

**Afterwards.** Under a like load, none of 23 bills was too high, where 10 of 30 had been. The other runs, 18 before and 21 after, ended earlier, at the check that the last second holds 85% of the cap. So this suite still needs cores of its own.
