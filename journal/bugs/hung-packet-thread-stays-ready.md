# A router stayed ready while a thread for packets hung

**How it showed.** With that thread held by a debugger, full caps and TCP stopped. `/readyz` passed, and the standby did nothing.

**Cause.** Both went only by the control thread.

**Fix.** Each such thread sets a flag in every turn, which the control thread takes. After a second without one, counted in its own running time, it fails `/readyz` and stops showing life to its standby. That took over 0.5 s later in one run. Without a standby, the server is ready again when the thread wakes.

**Why a second.** These threads share cores with the kernel's forwarding, and a takeover on a machine that is only overloaded would add the load of a new standby. Shorter times were not tried.

**Not taken.** The standby could read each thread's state in `/proc`, as for the control thread. That would be quicker, but takes a descriptor and a counter for each, changes the estate's layout, and does nothing for a server without a standby.

**Tests.** `test_takes_over_from_a_thread_for_packets_that_hangs` and the next.
