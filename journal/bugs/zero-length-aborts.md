# A packet of length 0 aborted the data plane

**How it showed.** `broken invariant: a reservation is closed once`, in a data plane that fills in `tidegate_packet` from the IP header, where a customer or BIG TCP can put 0.

**Cause.** Such a packet made a reservation of cost 0, which a cut does not carry over. The library refused only lengths over 128 KiB.

**Fix.** It drops lengths under 20 as malformed, in the one place that all three admissions share. The two flags are now read as bytes, since a `bool` that is neither 0 nor 1 is undefined
and chooses the address family. No abort was seen from those. Every address is valid.

**Tests.** `cluster_test Library.DropsAPacketOfALengthThatNoIpPacketHas`. `Library.TakesAnyByteButZeroInAFlagAsTrue` passed before too.

**Cost.** None.

**Review.** The reproduction passes, and the test fails without the lower bound. Nothing new was found.
