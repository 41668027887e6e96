# A rare packet lost the rank of its minimum

**Found by** the tester of promises (a model).

**How it showed.** With no fault, an address that sent 80 kbps under a minimum of 1 Mbps had seconds of 67 to 88%. It lost packets on the
servers that saw one every 1.3 s. Release 0.4.0 did the same.

**Cause.** A server without a slice forgets the owner's advice after a second without traffic, and the minimums went with it.

**Fix.** A packet for an address with a minimum keeps the advice. Its ask brings newer advice, if there is any.

**Test.** `SpreadMinimum.LosesNothingOnServersThatSeeItOnceASecond`, which lost 6 packets.

**Cost.** For one round trip after such a packet, a burst to another address can be thinned by advice that is out of date.

**What is left.** A server forgets an address after 4 s, so a still rarer packet has no rank. That needs
[minimums in the servers' tables](minimums-need-an-owner.md).
