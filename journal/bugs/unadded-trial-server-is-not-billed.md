# A server that forwarded on trial before its addition left no gap

**Found by** the tester of bills (a model).

**How it showed.** On trial, a server was started and not yet added. It forwarded 1 MB, and the ended interval had 0 bytes and no gap until `fleet add`.

**Cause.** Allocators have no address for a server that is in neither the roster nor the file that they started with. So it gets no table, learns no time and is asked for no statement, and nobody owed its seconds.

**Fix.** After each second in which it forwards with no table, a server tells the allocators of its file. They mark that second by their own clocks, whether or not they have an account for it. 0.4.0 ignores the message.

**Tests.** `UnprovenTimeTest.WhatAServerForwardsBeforeItIsAdded*`, and `Billing.WhatAnUnaddedServer*` on real processes.

**Cost.** One message a second to each allocator, while a server forwards without a table. The bytes are marked as a gap, and not billed.

**Tried and failed.** Letting the recorder send its partial statements unasked. That passed in the made-up region, and failed the tester's script: without the region's time a real server writes no statement.
