# A change of the fleet that waited for the allocators made their absence a gap

**Found by** the tester of the fixes to state and bills (a model).

**How it showed.** The allocators were stopped in order, and `fleet limits` was waiting as they came back. Their whole absence became a lasting gap of `unknown`. No release had this for a short stop.

**Cause.** A book followed the roster only from its second look after a break. The change came before that, so no book had seen it, which passed for proof that all were old.

**Fix.** After a break, a book takes the steps of the last 10 s for seen, as the log of events tells them. It keeps that starting point until it has the region's time.

**Test.** `UnprovenTimeTest.SoItIsIfTheRosterChanges*`.

**Cost.** Each look reads the last 100 events.
