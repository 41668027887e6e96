# forgotten-server-forwards-for-good: a server that the roster had lost forwarded for good

**Found by** the tester of the operator's tools (a model).

**How it showed.** A recovery gave up the addition of a server that was cut off. Once back, it stayed ready under `even-shares`, a strict cap carried 200%, and `status` said Healthy. So did a server that was removed as powered off.

**Cause.** Allocators and peers dropped every message from outside their roster, so nobody told it of a newer version.

**Fix.** An allocator answers such a heartbeat with its version alone, at the address that the heartbeat quotes. Peers answer its roll calls. It then fetches the table that lacks it, and stops. `status` names it for as long as it runs, unless it already knew that it must not forward, as a drained or new server does.

**Tests.** `RemovedWhileCutOff.*`.

**Cost.** None measured.

**What is left.** If its name has gone to a server at another address, all answers go there. An allocator that restarts after the server has stopped no longer names it.
