# A second router's own packets made gaps in sound bills

**Found by** the tester of recent changes (a model). It came with the gap for [a packet that two routers bill](two-routers-on-one-lan-bill-twice.md).

**How it showed.** Two routers were attached to one link, and the second sent a member one packet a second. Each such second was a gap in every group's bill. So was one in which a member sent to that router's loopback address.

**Cause.** The first router went by the link address alone, and took every such packet for one that the second had forwarded, or would.

**Fix.** Routers tell each other all their addresses. A packet to one of those makes no gap. Nor does one from them, unless its hop limit shows that it has been forwarded, as behind NAT.

**Test.** `MixedRegion.test_nor_does_what_the_second_router_sends_or_gets_*`.

**Cost.** The message lists more addresses. A packet that the second router takes at its own address and then forwards lost its gap, until [that router marked it](two-routers-on-one-lan-bill-twice.md). Its own packets still make a gap if they start with another hop limit than 1, 64, 128, 192 or 255.
