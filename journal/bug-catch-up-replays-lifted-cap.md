# Servers that caught up enforced a raise that had been undone

**How it showed.** An independent tester cut five servers off from the allocators, raised a strict cap, wrote other groups, and put the cap back. When the network healed 4.5 s later, a second held 137 to 417% of the cap.
After a repair of only 0.15 s, the servers stayed at the raised cap until the next one. Release 0.2.0 has the bug too.

**Cause.** A server put each missed change in force as it came. A lease waits for the newest version, but an even share goes on through all those in between, and peers pledge at them and pass them on.

**Fix.** `config/delta_queue`. A server that has no lease, and may have lacked a change for over a second, gathers the deltas first. Its old table and its even share stay in force meanwhile, and for good if the source goes away.

| it then | when |
| --- | --- |
| applies them | it has a version that a majority of replicas, or the owner, named within the last second. Without such word, a replica's own does after 1 s. A peer's does at once, since it needs that peer's pledge |
| forwards nothing, shows no version and lends none while it applies them | one may undo another: a slot is edited twice, members are added after some were removed, or the roster or an import is among them |
| loads a snapshot instead, which takes the table's place at once | it is on an even share, that stop would take over a few milliseconds, and a replica is the source. It does so once |

**Tests.** `MissedChanges.*` and `UndoneRaise.*`. The tester's steps gave 100.2% in 6 rounds of 6, two of them with the short repair.

**Review.** A second tester found two faults in the first fix:

- It stopped all traffic for any two missed changes, for 0.9 s after 1,000 writes. The longest gap in those steps is now 12 ms, also with an undone raise among 200 writes, and nothing was lost.
- It took any one source's word for the newest version. Replicas that had just restarted, one that lagged, or an answer that had lain in a paused server's socket still gave 105 to 339%. Those steps now gave 100.2% in 8 rounds of 8.

**Cost.** Such a server holds all that it has missed in memory, and a replica keeps 16 MiB of that. It applies them up to a heartbeat later, or a second later if it reaches no majority. A snapshot takes about a second at full size, which was not measured here.
Traffic still stops for a few milliseconds in a short backlog that may undo itself, and for longer if a long one comes from a peer, or follows the snapshot.

**What is left.** Servers on even shares go by the newest version that any node in their reach has. If that is a raise whose undoing none of them has seen, they all enforce it until a repair: 400% of the cap in the tester's steps, with one peer or one lagging replica as the source.
`UndoneRaise.KnownIssue*` shows it. To them it looks the same as a raise that stands. They could refuse a lone replica's version, but not a peer's: without its pledge nobody has an even share, and its version may hold a cut. A server that loads its first table takes any replica's.
