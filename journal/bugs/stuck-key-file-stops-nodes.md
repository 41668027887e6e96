# stuck-key-file-stops-nodes: a file system that hung stopped every node

**Found by** the tester of the clients' record (a model).

**How it showed.** The key file was on a FUSE mount whose daemon was paused for 6 s. The whole region forwarded nothing meanwhile. Release 0.4.0 has the bug too.

**Cause.** A node looked at that file twice a second on the thread that renews leases. The API did the same with its tokens and its certificate.

**Fix.** The key file is followed on a thread of its own. The API's files are looked at on one too: a call waits up to a second for that, once, and the last tokens then stay in force until it answers.

**Tests.** `test_nodes_go_on_while_the_opening_*` in `tests/network`, and `DiskErrands.*`.

**Cost.** A thread for each such file, and two switches of thread for each call of the API. The API still reads a file that has changed itself, so it waits if the hang begins just then.
