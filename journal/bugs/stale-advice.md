# stale-advice: a cap stayed at 21% after a lease had lapsed

**How it showed.** A dense flow had a slice of a full cap. Its server was paused past its lease, with many others, and came back. The cap then passed 200 packets a second for good.

**Cause.** The owner kept `slice_is_all` from the old session. If the server's first ask came before the next plan, the owner repeated that advice to a server that had no slice, and the plan then cleared its own copy
without a word. The server asked for one packet in 5 ms and did not count the others, so the owner saw a cap with room, and never changed its advice.

**Fix.** Both ends: `Account::forget` clears the flag, and `GateTable::advise` ignores it without a slice, which also covers advice that crosses a forfeit.

**Tests.** `Floor.ReturnsAfterTheLeaseOfADenseFlowsServerHasLapsed`; `PoolStory.AServerWithoutASliceAsksThoughItWasToldThatItsSliceIsAll`.

**Cost.** None.

**Review.** The simulated test fails with both ends reverted, and the first reproduction passes. Reading found no other way for the flag to outlive its slice. The `shapes` family draws lapsed leases under dense flows on up to 96 servers.
