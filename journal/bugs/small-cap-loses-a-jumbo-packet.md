# Open: the room for a frozen thread can cost a small cap a whole jumbo packet

**Found by** the tester of the latest fixes (a model). It came with [that room](frozen-send-leaks.md).

**How it shows.** A cap of 1 Mbps in packets of 8,900 bytes has a mean of 92%, and seconds of 85%. Release 0.4.0 had 99 and 92%.

**Cause.** Fourteen such packets fit into the cap, but not into the 99.4% of it that is shared out.

**Why it stays.** Without the room, one frozen thread exceeds the cap, which is worse. The room cannot go by the packets seen so far either:
the frozen one may be the only packet of 1,500 bytes, on another server. With fourteen of 8,928 bytes, it makes 101.2%. So no fix was built.

**Test.** `FloorKnownIssue.TheLowestCapInJumboPacketsThatOnlyJustFit`.
