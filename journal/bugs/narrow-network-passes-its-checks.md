# A first control network that dropped long datagrams passed its checks

**Found by** the independent checker. With a wrong MTU, connections took the second network, but a busy region's long datagrams stayed on the first, and were lost.

**Fix.** One race in four pads its check on the first network to the longest datagram, and so does each race after a miss there. The answer is as long. An idle
pair thus leaves such a network within about 8 s, and `status` names it. A race that follows a silence on both is short, so the first network still serves if the second fails too.

**Not taken.** With every check long, a stalled allocator's socket would get 1,400 bytes from each server at once.

**What is left.** The second network is checked only with short datagrams.

**Tests.** `PathsTest.LeaveAFirstNetworkThatDropsLong*`, and `test_datagrams_leave_a_first_network_*` in `tests/network`.
