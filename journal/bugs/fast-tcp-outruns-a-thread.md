# fast-tcp-outruns-a-thread: one thread holds only 8 to 10 Gbps of TCP

**Open.** Found while [TCP on large caps](../fast-tcp.md) was measured.

**How it shows.** On a router with eight cores, and so one thread, 8 or 64 CUBIC flows got 81 to 92% of what `tbf` gave them
under a cap of 10 Gbps. Four threads gave eight flows 99%.

**Cause.** A packet that waits is copied through a TAP and back. Connections are spread over the threads, but one connection
has one thread. After a second of being too slow, the server gives up the queue for 5 s. The lane then drops what overflows.

**What would mend it.** More threads by default, whose cost when idle has not been measured, or
[holding packets in the kernel](../tcp-at-true-rates.md#the-copy-through-the-tap).

**Test.** `FastTcp.KnownIssue*` shows the loss without a queue.
