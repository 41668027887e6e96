# An even share had a second of 88.9% after a flow moved to it (open)

Piece 6014419 of [the long run](../final-check.md#the-long-run), on `3b5ce13c`. Most allocators were paused. Two flows of 5,000 and 5,600 bytes a packet moved to a server at 10.95 s, and offered it 2.7 times its share, which was 40 packets a second.
No node waited over 59 ms for a core.

| the tenth of a second from | 11.0 | 11.1 to 11.7 | 11.8 | 11.9 | 12.0 | 12.1 to 12.7 | 12.8 | 12.9 | 13.0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| passed, of the share | 228% | 78 to 105% | 0 | 75% | 206% | 81 to 102% | 27% | 72% | 201% |

The share was idle, and let a burst through at once. No second may pass the share, so that burst [returns as a hole](burst-returns-as-a-hole.md) and a burst in each later second. The second from 12.012 s has the hole, and misses most of both bursts.
The mean is right. There is no expected failure yet.
