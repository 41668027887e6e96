# busy-kernel-lock-stops-relay: a relay's control thread waited for a lock of the whole kernel

**Found by** the tester of the promises (a model).

**How it showed.** In two regions at once, the relays fell silent for up to 30 s, each at its start or 30 s after it. A full cap got nothing, and all woke within the same 50 ms.

**Cause.** Every 30 s the control thread called `getifaddrs()`, to choose the sources of its probes. That waits for the RTNL lock, which the deletion of a device or a namespace can hold for long. The holder was not caught.

**Fix.** Another thread makes the list. Until it has, probes leave from the last list, or from the route's own choice. By reading, the control thread's other questions about routes and devices take no such lock.

**Test.** `ProbeSources.AreListedOnAnotherThread`. The tester's script makes `getifaddrs()` wait 1.5 s: a packet without a cap now waits 0.01 s, where it waited 0.84.

**Cost.** A short thread for each next hop every 30 s.
