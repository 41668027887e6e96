# Names were resolved only once

**Fixed.**

| a server starts | before | after |
| --- | --- | --- |
| while DNS is down for 2 s | not ready 45 s after its return | ready 1.2 s after it |
| with three peers whose names go to a silent resolver | ready after 31.2 s | after 1.1 s |

**Cause.** A start resolved the allocators and up to 32 peers one after another, and never asked again after a failure.

**Fix.** `daemon/name_lookups` resolves every node's name in the background until it has an address, and pauses for 0.1 to 2 s after a failure. A node waits in the same way for its own names and its next hops, but exits if the resolver says that one does not exist, as that is a mistake in the file.

**Options that were not built.** Exiting on any failure would let one retired peer's name keep a server down. One thread for all names would put the allocators behind every silent name's time-out, so each allocator has its own and the servers share four.
The threads are detached, because `getaddrinfo` cannot be interrupted and a stop would have to wait for it.

**Tests.** `tests/network/test_names.py`. Its first case passed without the fix until it hid the peer's name too: a peer tells a server where the allocators are.
