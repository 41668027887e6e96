# After a recovery under `sudo`, no allocator could start as its unit

**Found by** the tester of the operator's tools (a model).

**How it showed.** All three exited with "cannot open snapshot: Permission denied".

**Cause.** Secrets and directories that root made went to their folder's owner, but snapshots, records, the lock and the SQLite files did
not. A server that had been tried as root had the same flaw.

**Fix.** All of them go through `give_to_owner_of_folder()`, and so does the socket for successors.

**Tests.** `FileDiskTest.WhatRootWritesBelongsToTheOwnerOfTheDirectory`.

**Cost.** None. Files that release 0.4.0 left to root need one `chown`.
