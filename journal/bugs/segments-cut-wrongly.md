# segments-cut-wrongly

**Showed.** An offloaded write of just over one segment left longer than an inner MTU of 1,400, and was lost. On jumbo links a signed segment that fitted was cut, and never arrived.

**Cause.** The segment size was guessed from the packet's length. No guess is safe: 1,450 bytes are one segment for one path and two for another, and twice 1,448 bytes of payload look like an MTU of 1,500 on any path.

**Fix.** The guess is gone. An unfinished TCP packet is cut to the new setting `inner_mtu`, 1,280 by default, or to the next hop's MTU if that is less. One with an MD5 or AO signature is never cut.

**Tests.** `Unfinished.NoPieceIsLongerThanTheInnerMtu`, `SignedSegment.IsNeverCut`, and `test_a_signed_segment_arrives_over_jumbo_links` in `tests/network/test_customers.py`.
The test of the guess became `SegmentsOfTheInnerMtuComeOutAsTheSenderMeant`, with the same sizes and the setting.

**Cost.** Until `inner_mtu` is set, offloaded TCP makes more packets, and its headers take 4.1% of the cap (52 bytes in 1,280), where they took 3.6% at 1,450 and 0.6% at 8,950. A lone unfinished segment of over 1,280 bytes becomes two.

**Review.** Both reproductions pass. The tests fail when signed segments are cut, the one on kernel tunnels too, and when packets of up to 1,500 bytes stay whole.

**Review.** An independent tester saw 2 of 131,070 finished TCP packets cut, since their checksums happened to look undone. A server cannot tell those from offloaded packets, and the pieces are sound, so [the manual](../../docs/network.md) now states it.
