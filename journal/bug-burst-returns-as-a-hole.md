# burst-returns-as-a-hole: the guard repaid a burst as a hole one second later

**How it showed.** Single seconds of 85 to 90% in random schedules, and perhaps a lone CUBIC flow's timeouts.

**Causes.** A packet that waited at a share which a new lease or the end of an even share took away blocked its queue for 280 ms, and all behind it then left at once.
And a long burst repeated itself each second only while the pool's queue was long. When that shrank, the hole came without its burst.

**Fix.** Any fall of a slice's rate sends the packets that wait for it to the pool. `HoleBridge` keeps a full pool's queue as long as a hole of 8% or more that its meter foresees, and shrinks that by 4% a second.

**Tests.** `PoolStory.PacketsThatWaitAtASliceThatIsForfeitedAskThePool`; `Holes`.

**Cost.** After such a burst, smooth traffic at the pool can wait as long as the hole, up to 240 ms, for some seconds.

**Still open.** Two shorter holes in one second can add up to just over 10%: `loads` 63000132 gets 89.3% (`FloorKnownIssue.BurstReturnsAsAHole`). Slices still drop through a hole, so nothing here is aimed at the lone CUBIC flow.

**Tried.** Shortening the pool's burst and catch-up by 10 or 20 ms passed that seed, but only moved the like miss of `loads` 32000056.
