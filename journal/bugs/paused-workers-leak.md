# Workers sent on old shares after a paused machine woke

**How it showed.** 101.3% of a strict cap, when a machine woke with its clock behind and a worker ran before the control thread. The library never looked for reminders, in either of its modes, and the daemon's threads waited only 50 ms for them to be read.

**Cause.** "May this packet still leave" was written five times, and only the daemon's copy looked. A twin: a batch of packets in no group had no deadline, so nobody looked, though their address might have been given a cap during the pause.

**Fix.** `Worker::send_deadline()` is the one copy, and cannot be called without a way to heed reminders. Nothing leaves while one is unread, however long that takes. A batch that trusts the address table has a deadline too.
Library workers may make no system call, so `net/socket_bell` has the kernel tell them: a poll made with `io_submit(2)` completes into mapped memory as the datagram is queued. The daemon uses it too, which saves it a `poll(2)` before each send.

**Tests.** `cluster_test Workers/PausedLibrary.*` and `Threads/MachinePausedInABatch.*`, now with four threads too; `node_test SendDeadline.*`; `net_test SocketBell.*`; and the simulator's `NeverHolding.*StoodStill`.

**Cost.** Availability: a control thread that stalls for over about 100 ms now holds up its server's traffic until it runs, where workers used to go on until their shares ended. Reminders come then too, and only reading them tells the two cases apart.
A library worker may spin for 2 ms, and the deadline's call reads the clock. Closing a server waits for the kernel to free the poll.

**Not chosen.** io_uring posts a poll's completion only when the thread that asked for it runs, which is the very thread that is late. A packet ring or BPF needs privileges.
Letting workers go on if the control thread had stalled before the first reminder came would miss a pause during that stall.

**A bug that this fix first had.** Polling the socket itself kept its port bound for a moment after a `SIGKILL`, so a prompt restart failed. The poll is now of an epoll instance that watches the socket. `SocketBell.KeepsNoPortBound` shows it.

**Review.** The deadline of a batch of uncapped packets was read afresh at each send. So a worker that stalled while its control thread went on, or won a new lease after a stop, sent by a table of any age.
The batch now keeps the deadline that it began with, and a revocation voids it: `node_test StalledWorker.*`.
Once servers looked at the wall clock, `PausedLibrary.*` no longer needed a reminder, as the test's wall clock ran on. It now stands still too.
