# fast-tcp-outruns-a-thread: one thread holds only 8 to 10 Gbps of TCP

**Open.** Found while [TCP on large caps](../fast-tcp.md) was measured.

**How it shows.** With one thread, 8 or 64 CUBIC flows got 81 to 92% of what `tbf` gave them under a cap of 10 Gbps. A router
with eight cores now has four threads, and they get 99%. One flow with a round trip of 20 ms mostly gets 95 to 99%, but
three runs of twelve got 58 to 72%, with BBR or CUBIC.

**Cause.** A packet that waits is copied through a TAP and back. Connections are spread over the threads, but one connection
has one thread. Its later packets must follow those that wait. So once the thread is slower than the cap, the flow's window keeps
50 MB there, and it never gets back to the kernel's path. In the trace of such a run, the thread passed 10,000 to 15,000 packets a
second. In a profile, the interrupts for other cores that the rig asks for took about as much of its time as the two copies.

**The wrong guess** was the rule that a server gives up the queue for 5 s, after a second of being too slow. It did not apply in any
traced run, as the lane still refuses a packet now and then. It stays, since nothing else frees a flow whose cap is far above one thread.

**What would mend it.** [Holding packets in the kernel](../tcp-at-true-rates.md#the-copy-through-the-tap).

**Test.** `FastTcp.KnownIssue*` shows the loss without a queue.
