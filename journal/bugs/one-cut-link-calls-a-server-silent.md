# one-cut-link-calls-a-server-silent: `status` called sound servers silent

**Found by** the tester of the clients' record (a model).

**How it showed.** With one link cut, that allocator called the server `silent` from 0.4 to 2 s after the cut. One that woke from a pause called every server so, and its own slice thread stuck.

**Cause.** A server was `unknown` only once another allocator had been seen to reach it for a second longer. A thread's lag included the pause of the whole process.

**Fix.** A server is `unknown` while any allocator says that it reaches it, or too few have listened for long enough. No thread is called stuck just after the node's own has stood still.

**Tests.** `test_a_sound_server_is_never_called_silent` in `tests/network`, and `SliceThreadFaults.AThreadThatShared*`.

**Cost.** A dead server is `unknown` for about its first second.
