# A server that forwarded on trial before its addition left no gap

**Found by** the tester of bills (a model).

**How it showed.** On trial, a server was started and not yet added. It forwarded 1 MB, and the ended interval had 0 bytes and no gap until `fleet add`.

**Cause.** Books ask only the roster's servers, and put off an outsider's statements that have no bytes. A server with no table can put its bytes down to no group, so its statements have none.

**Fix.** A server that forwards with no table sends each such second to the allocators unasked, and books take those from an outsider.

**Tests.** `UnprovenTimeTest.WhatAServerForwardsBeforeItIsAdded*`.

**Cost.** One message a second to each allocator, while a server forwards without a table. The bytes are marked as a gap, and not billed.
