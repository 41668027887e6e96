# stuck-log-hangs

**Showed.** With a log that nobody read, `explain` of a name that is not UTF-8 hung a replica's loop, `tidegate_serve()` blocked for good, and a node did not exit on SIGTERM.

**Cause.** Only the daemons' own lines went through a queue. Protobuf wrote to standard error on the calling thread, the library logged on its caller's, and a daemon joined its blocked log thread.

**Fix.** `daemon/log_queue` serves both. Its thread takes no signals, and is left behind if it is still stuck after a second. The daemons send protobuf's lines through it, and give up a stuck standard error as they end.
`explain` no longer sends a name that no group can have, and a broken invariant aborts even if its message cannot be written.
The library is linked with `--wrap` on spdlog's `default_logger_raw()`, so that every line of its own is queued and then goes to the host's logger. Replacing the default logger would have changed the host's own logging.
Protobuf's handler belongs to the whole process, so the library leaves it alone; no stranger's text reaches a message on a server.

**Tests.** `ProcessDeathTest.ALogThatIsStuck*`, `LibraryHost.IsNotStalledByAnOutputThatNobodyReads`, `LibraryHost.GetsNoSignalFromAnOutputThatIsClosed`.

**Cost.** One more thread in a process that embeds the library, which `dlclose()` no longer unloads. Its lines reach the logger from that thread.

**Review.** The three reproductions pass, and the tests of the daemons and of the library fail with the queue bypassed. Nothing new was found.
