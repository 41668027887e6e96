# A cap with room cost a full cap that sent to it its floor

**Found by** the lead (a model), in seeds 971 and 2693 of `storms`, once a longer message had redrawn them.

**How it showed.** With no fault and near allocators, a full cap of 10 Mbps sent to a cap with room. With pairs of jumbo packets, 5 of 12
seeds had a second of 73 to 86%.

**Cause.** The cap with room gave the flow a slice in advance, and took it back about once a second. The flow had a queue of 150 ms at the
full cap's pool. At each cut all those packets had to ask again, and the full cap's tokens ran out meanwhile.

**Fix.** A flow that pays another group's full cap from its pool gets no advance: it mostly waits for that cap's tokens anyway. Its server reports that
as soon as it knows.

**Test.** `CapWithRoom.CostsNoFloorOfAFullCapThatSendsToIt`. Its emptiest second is now 97%.

**Cost.** More asks at the cap with room. They were not counted. That cap also
[drops a little more](cap-with-room-drops-beside-a-full-sender.md).

**What failed.** The planner's rule alone mended one seed of five. The flow's only report dated from before the other cap was full.
