# TCP beside a flood collapsed on a strained router

**Found by** an independent tester (a model). No release has it.

**How it showed.** Beside a UDP flood at another address, TCP fell from 5 Mbps of a cap of 10 to 0.2, and stayed there.

**Cause.** A strained server gives a small full cap a lane without a queue, unless most of what it is offered is TCP. Beside a
flood it never is. TCP lost its small bursts, and went from one timeout to the next.

**Fix.** The first report of TCP closes such a lane, and it stays closed until 5 s after the last TCP packet. The same six cases
now keep 4.0 to 5.1 Mbps of 10. Such a cap's packets cost the daemon what they did before there were small lanes.

**Test.** `SmallFullCap.KeepsItsQueueOnAStrainedServer*`.
