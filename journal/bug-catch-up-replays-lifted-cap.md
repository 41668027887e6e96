# Servers that caught up enforced a raise that had been undone

**How it showed.** An independent tester cut five servers off from the allocators, raised a strict cap, wrote other groups, and put the cap back. When the network healed 4.5 s later, a second held 137 to 417% of the cap.
After a repair of only 0.15 s, the servers stayed at the raised cap until the next one. Release 0.2.0 has the bug too.

**Cause.** A server put each missed change in force as it came. A lease waits for the newest version, but an even share goes on through all those in between, and peers pledge at them and pass them on.

**Fix.** `config/delta_queue`. A server that has no lease, and may have lacked a change for over a second, gathers the deltas until it has a version that its source called the newest within the last 500 ms.
Its old table and its even share stay in force meanwhile, and for good if the source goes away. From the first of them that changes the live table to the last, it forwards nothing, shows no version and lends none.
If a peer goes by a version that it has gathered, it applies that much, since it needs that peer's pledge.

**Tests.** `MissedChanges.*`, all six of which fail without the fix. The tester's steps gave 100.2% in 6 rounds of 6, two of them with the short repair.

**Cost.** Such a server drops every packet for as long as it takes to apply two or more missed changes, also those without a cap. It holds them all in memory first, and a replica keeps 16 MiB of them.

**Considered.** To stop at every version that is known to be old would turn a short repair into a region that forwards nothing. To load a snapshot instead needs no stop, but takes about a second at full size, after every partition during which a few hundred changes were made.

**What is left.** A server believes a replica's word of its own newest version. One that is still replaying its log after a restart names an older one, until its next round 20 ms later.
