# fast-tcp-outruns-a-thread: TCP between two addresses gets 8 to 10 Gbps of a full cap

**Open.** Found while [TCP on large caps](../fast-tcp.md) was measured.

**How it shows.** Under a cap of 10 Gbps on one attached router, 8 or 64 CUBIC flows got 85 to 99% of what `tbf` gave
them. It depended on how busy the machine was.

**Cause.** A packet that waits is copied through a TAP, and all packets between two addresses take the same thread. That
thread carried 8 to 10 Gbps, while it also ran both hosts' TCP. After a second of being too slow it gives up the queue for
5 s. The lane then drops what overflows: 64 flows got about 9 Gbps and sent 1 to 2% again, or 7% with BBR.

**What would mend it.** Spread connections over the threads by their ports, and read packets straight into the memory that
holds them. Above 12 Gbps on one worker, its 30 MB are also less than 20 ms.

**Test.** `FastTcp.KnownIssue*` shows the loss without a queue.
