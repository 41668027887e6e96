# fast-tcp-outruns-a-thread: one thread holds only 8 to 10 Gbps of TCP

**Open.** Found while [TCP on large caps](../fast-tcp.md) was measured.

**How it shows.** With one thread, 8 or 64 CUBIC flows got 81 to 92% of what `tbf` gave them under a cap of 10 Gbps. A router
with eight cores now has four threads, and they get 99%. One BBR flow with a round trip of 20 ms still gets 62 to 68%, and sends
a tenth again. That fits this cause, but is not traced.

**Cause.** A packet that waits is copied through a TAP and back. Connections are spread over the threads, but one connection
has one thread. After a second of being too slow, the server gives up the queue for 5 s. The lane then drops what overflows.

**What would mend it.** [Holding packets in the kernel](../tcp-at-true-rates.md#the-copy-through-the-tap).

**Test.** `FastTcp.KnownIssue*` shows the loss without a queue.
