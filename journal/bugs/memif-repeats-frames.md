# memif-repeats-frames: one jumbo frame from a `memif` peer was followed by thousands of repeated ones

**How it showed.** After one frame of 2,100 bytes from `testpmd`, 2,000 frames became 337,000, and were billed.

**Cause.** DPDK 22.11 sets a slot's flag "more follows" and never clears it. Each later frame in that slot was joined to the next.
If there was no next, the receiving driver counted its slots down through zero, and read the whole ring again and again.

**Fix.** The wire server has [its own `memif`](../memif.md). It clears the flag as it reads it, never reads past the ring's
head, and checks each slot against its region. It also refuses a peer whose queues do not match `threads`.

**Tests.** `MemifRings.FramesAfterAJumboFrame*` plays such a peer, and fails if the flag is not cleared.
`MemifRings.*Scribbles`, `MemifPort.APeerThatDoesNotMatchGetsNoLink` and the fuzz target `memif` cover the rest.
