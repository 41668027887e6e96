# A server that was added during writes might never load its table

**How it showed.** An independent tester started a server, and added it 1.5 s later, to a region of 300,000 members that took 20 writes a second. In 2 of 11 additions it stayed `starting` for as long as the writes lasted.

**Cause.** No replica can answer a server before it is added, so it also asks peers. A peer copies its live table and starts over at each change, and every chunk counted as progress, so the server never went back to a replica.

**Fix.** When a change overtakes a peer's copy, the server asks the replicas again, whose snapshots stand still. If none answers, it returns to the peers as before.

**Test.** `Feed.ACopyThatChangesKeepOvertakingIsLeftForAReplicasSnapshot`.

**Cost.** A server that reaches only peers waits about 0.4 s more after each such change. It still cannot load from them while changes come faster than a copy takes: `Feed.KnownIssuePeersGiveNoTable*`.
