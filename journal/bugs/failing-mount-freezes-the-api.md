# A failing mount under the token file froze the API

**Found by** the tester of tools and upgrades (a model).

**How it showed.** The mount gave an error after 12 s, as a soft NFS mount does. From the first such answer on, every call hung for over 15 s, `/healthz` too. A mount that hung, worked for 2 s and hung again froze the API for good. And where a look took 1.5 s, a token that had been removed 20 s before deleted a group.

**Cause.** [Only the `stat()` was made in the background](revoked-token-outlives-a-dead-mount.md). The fix for slow mounts took a late one as leave to read the file on the caller's thread, and so brought the freeze. Only a call began a look, and that call went by the old tokens if the look was late.

**Fix.** `WatchedFile` now loads the file in the background too, and keeps what it last loaded. Looks are numbered, so that one which was left behind cannot bring old tokens back. The key file's own class did nearly that, and is gone. The token file is also looked at once a second.

**Test.** `WatchedFile.KeepsItsContents*`, `WatchedFile.TakesNothing*` and `TokenStore.FollowsItsFileWhileNobodyCalls`. The first two use the new interface, so it is the tester's scripts, on a FUSE mount, that fail without the fix.

**Cost.** One more thread in an allocator, and a `stat()` each second. Where a look takes over a second, a revocation takes up to two looks and a second.
