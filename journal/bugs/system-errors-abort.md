# system-errors-abort

**Showed.** ENOSPC or ENOMEM from `epoll_ctl` aborted a running node, and `tidegate_open()` aborted its host when descriptors ran out. A node without descriptors spun on a core.
By reading, a sender's thread that could not start, and a failed `stat` of a snapshot, threw.

**Cause.** These were checked as invariants. The spin was a control listener that stayed readable while `accept` failed.

**Fix.** The event loop polls, every millisecond, what the kernel will not watch, and keeps asking it to. So no caller needs a failure path, and traffic goes on. A listener that cannot accept rests for a millisecond.
A loop that cannot be made throws, which the program and the library report as a failed start. A batch without a thread is sent by its caller, and the snapshot's errors are returned.

**Tests.** `Shortage.*`, `LibraryHost.GetsAnErrorWheneverDescriptorsRunOut`. The snapshot's `stat` has none.

**Cost.** Up to 1 ms more for a socket that is polled.

**Review.** A review started each kind of node with ever more descriptors, threads and timers. With too few threads, 14 of 43 limits hung the start, deaf to SIGTERM: an Asio pool that cannot start all its threads
waits for the others, and so did the data threads. The library's open shares the first. Without a timer, or a descriptor for its data threads, a server aborted.
The HTTP server now lends its pools their threads, and a data thread's failure is thrown by the constructor. Every limit then gave exit 1 or a running node. `ShortStart.*` hung before.
`Shortage.ALoopWithoutDescriptorsDoesNotSpin` passed without its fix, as it counted rounds, and one that spins lasts as long as one that rests. It now measures CPU time, and fails without it.
