# long-holds: packets waited up to 364 ms after a pause

**How it showed.** In `loads` 32007171, servers that are short of CPU wake from a pause of 0.7 s into a flood.

**Cause.** The hold starts when a packet is read. Only those read within 2 ms of a stall had it taken off, but the backlog took over 150 ms to read, and later packets lay behind it.

**Fix.** For as long after a stall as it lasted, up to 500 ms, the time since it ended comes off each hold, up to 150 ms.

**Test.** `PoolStory.APacketThatMayHaveLainBehindTheBacklogOfAPauseIsHeldForLess`. The seed passes.

**Cost.** Just after a pause, packets wait only 130 ms for a token or an owner.

**Not mended.** This is an estimate. A server that falls behind without a stall, or by more than 150 ms, still adds its hold to the time in the socket; only the kernel's time of arrival would show that. The 27,000 long waits in the rehearsal at 4 Tbps were not traced, and it was not run again.

**Tried.** Allowing for only 150 ms after the stall left 336 ms in that seed.
