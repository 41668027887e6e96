# Servers that caught up enforced a raise that had been undone

**How it showed.** An independent tester cut five servers off from the allocators, raised a strict cap, wrote other groups, and put the cap back. When the network healed 4.5 s later, a second held 137 to 417% of the cap.
After a repair of only 0.15 s, the servers stayed at the raised cap until the next one. Release 0.2.0 has the bug too.

**Cause.** A server put each missed change in force as it came. A lease waits for the newest version, but an even share goes on through all those in between, and peers pledge at them and pass them on.

**Fix.** `config/feed/delta_queue`. A server that has no lease, and may have lacked a change for over a second, gathers the deltas first. Its old table and its even share stay in force meanwhile, and for good if the source goes away.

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
Traffic still stops for a few milliseconds in a short backlog that may undo itself, and for longer if a long one comes from a peer, or was written in the second before a snapshot went into force.

**Review.** A server whose snapshot's chunks were all dropped stayed without a lease for the 8 s that it was watched. That is right, as it lacks the caps. It goes on asking, and has its lease within a second once chunks pass:
`MissedChanges.ALeaseWaitsForASnapshot*`, also for a first table and for a download that had begun.

## A snapshot that is old when it is whole

An independent tester slowed the snapshot, and undid the raise meanwhile. With every replica in reach, a second held up to 323% of the cap, and 176% for a switch to shadow. The backlog behind the snapshot then stopped all traffic for up to 1 s.

**Cause.** The first fix brought in that snapshot, and put it in force with its last chunk. Only deltas waited for a majority's version.

**Fix.** On a server that is out of date, a replica's snapshot now waits in the same queue, by the same rules. The deltas after it are written into its own tables, which packets cannot see yet.

**Tests.** `SlowSnapshot.*`, and `Feed.*Snapshot*In*` for imports, loss and restarts. The tester's steps gave at most 100.2% in 6 rounds, four of them with shadow, and no gap over 32 ms on one core.

**Cost.** The old table stays in force for a round trip more, or a second if no majority answers.

**Review.** Another independent tester found that this wait held back cuts too. On a slow link with five writes a second, a cut had not bound after 60 s, where it had taken 11 s before. Servers that were still gathering deltas had lost their way out as well, which was a peer that had gone ahead.
Each repeated request for deltas put another copy on the link, so it never drained. Now a slow snapshot, or deltas that come twice, make requests wait longer, and lower caps go into force as they are fetched.
The cut then bound after 8 s, and after 10 s with 20 writes a second, in one run each: `SlowSnapshot.ItsCuts*`, `*TheChangesSinceAreGiven*` and `UndoneRaise.OnASlowPath*`.
With 150 missed writes and none since, it bound after 13 s, where the repeats had made that 85 s. A source that is silent for 500 ms is not waited for: at first it was, which failed `Feed.SnapshotsTakeInChanges*`.
Such a cut stays until the server is current, even if it was undone. Added members, and an import's cuts, still wait for the rest.

**Review.** A first table had the same fault. With one server restarted in those steps, its peers gave it an even share of the undone raise: 151 to 160% in 4 of 5 rounds with 60 writes behind the undoing, and in none of 4 with 30 on a slower link.
It cannot wait in the queue, since a server hears the replicas' versions only once it has a table. So after a load of over 500 ms from a replica, it takes no even share while it hears a replica that it has yet to catch up with.
`MissedChanges.ARestartedServerTakesNoEvenShare*` tests that, and six rounds held at most 100.2%.

**Review.** A further independent tester found that both of those fixes did harm.

Such a server does not pledge either, for as long as any replica that is ahead answers heartbeats. With two of five restarted, the whole region forwarded nothing for all of 10 to 30 s.
Two ways to end that wait were built, and both were undone, since each passed a cap:

| way | what the next tester did | fullest second |
| --- | --- | --- |
| Pledge in doubt, if the peers have no proof without it | Peers take the version of a pledge, here with a switch to shadow that was undone | 250%, for 1 to 8 s, in 4 of 4 runs |
| End the doubt once no replica has fed it for 2 s | Stalled a living replica's TCP for 3 s during the catch-up | 324 to 411%, in 4 of 4 runs |

So the wait stays, as the cost of the cap: `e1862f2` passed 404% in the first scene. It ends when the server has caught up, or hears no replica that is ahead. `DoubtedTable.*` tests this.

An early cut also enforced a cap that came with `shadow`, and no longer does: `UndoneRaise.OnASlowPathAShadowCapIsNotEnforced`.

**Cost.** These are left:

| what | measured | expected failure |
| --- | --- | --- |
| An early cut binds the old table's members, and stays if it was undone, until the catch-up ends | 10 of 20 Mbps for 11 s, under a cap of 100 | `UndoneRaise.KnownIssue*` |
| A restarted server has no even share while changes keep coming and it never reaches the newest, or a replica that it hears cannot deliver them. If more than K wait, no server has one | nothing was forwarded for 20 to 30 s, at 14 to 20 writes a second on a shared 20 Mbps. The same behind a replica whose TCP was blocked. `e1862f2` was back in full after 11 s and 2 s | `DoubtedTable.KnownIssue*` |
| Steady writes can keep a catch-up from ending, as they could before these fixes | at 10 writes a second on a shared 20 Mbps, not all were leased in 60 s. At 20, one of two restarted servers forwarded nothing for all of 40 s, with every replica in reach | none |

Writes have since been [made to wait for the servers](../write-back-pressure.md), so they no longer keep a catch-up from ending. The cases in which a replica cannot deliver remain.

On a link that full, the undoing of a switch to shadow also bound only after about 40 s, as it did before these fixes.

Once that replica is gone, the table goes into force with whatever in it was undone. That is the [open case](#open-a-server-that-had-the-raise-in-force) of a source that knows no better.

## A source that knows no better

Servers on even shares take the newest version that any node in their reach has, since it may hold a cut, and a peer's pledge counts only with it. If that was a raise whose undoing none of them had seen, they all enforced it.

**Fix.** `node/withheld_raises`. A cap rises only on a server that is known to lack no change: by a lease, by the word of a majority or the owner, or by an attestation. Any other applies the version, and keeps the lower cap in force until it has such word.
It keeps no cut that the same backlog undoes.

| the tester's steps, on five servers with four times the cap offered; two rounds each | fullest second before | after |
| --- | --- | --- |
| one lagging replica has the raise | 424% | 99.2% |
| one server had the raise in force | 424% | 161%, all of the excess on that server |

**Tests.** `PeerThatKnowsNoBetter.*`. The simulator's new check `stale raise` fails if a cap rises on a server that lacks a change acknowledged 2 s ago.

**Cost.** A raise that stands is withheld too. A server that missed it for over a second keeps the even share of the old cap until it has such word. That happened in 26 of about 1,900 storms.
A change is owed only to reachable servers, and no storm missed the floor of its even shares by it. The check `stale cap` had asked for the table's cap on every server, which is this bug. It now lets one that is out of date keep a lower cap that the group has had.

## Open: a server that had the raise in force

`PeerThatKnowsNoBetter.KnownIssue*` keeps this. Take two histories in which a raise is acknowledged, and server s applies it:

1. Every replica then dies. The servers reach each other.
2. The replicas are cut off from every server at that instant, and acknowledge the undoing.

Each server has the same messages in both. In 1 the raise stands, may never be rolled back, and s is to fall back to its safe share of it. So s forwards that much in 2 as well, and with a raise to over N times the cap, s alone passes the cap.
Only a server that stops for every outage would not. Refusing the undoing while no server is in reach would change the answer to the operator, and none of the traffic.
This is the case of [any cut that a server cannot hear of](../../docs/promises.md#what-a-customer-gets), and a change binds only reachable servers.

Two things still spread from such a source, be it a peer or a lagging replica:

| what | why it is not withheld |
| --- | --- |
| A removal or a move of members, or a deleted group or ceiling | A server has one table of addresses, and a move loosens one cap as it tightens another. |
| A raise, to a server that was off when it came, and takes its table from that source | Neither has an older cap to keep |

The server could refuse such a version whole. Behind more than K peers it would then have no even share for any group, after as little as one missed removal of an address. Behind a lone replica it would forgo the cuts that came with it.
Neither keeps the cap where one server had the change in force, since all of an address's traffic may come to that one.

**What the argument did not cover.** Two other models checked it. It holds for the server that had the change in force, and not for those that it spreads to.

| case | now | test, in `PeerThatKnowsNoBetter` |
| --- | --- | --- |
| A switch to shadow | It is withheld as a raise is, with the caps from before it. A ceiling goes by its group, and a new one is unlimited meanwhile | `PassesNoSwitchToShadowOn` |
| A restart of a server that withholds something | Its record holds those limits | `PassesNoRaiseOnToAServerThatThenRestarts` |
| A server that was off, and borrows its table from one that withholds something | From level 2, the last chunk brings those limits, up to 1 MiB of them. It takes them only if its record is from before the lender began to withhold, so no raise that it has had is rolled back | `PassesNoRaiseOnThroughALender*`, `ALenderTakesNoRaise*` |
| The same, from the source itself | Open. A table has no earlier caps | `KnownIssueLendsARaise*` |
| Removals and deletions | Open. The server would have to drop all traffic in no group for the rest of the outage, or keep a second table of addresses. If the removal stands, that table would charge a customer's cap for an address that is no longer theirs, on a server that shows the version without it | `KnownIssuePassesOnARemoval*` |

The cost is that a switch to shadow which stands is withheld too, so that group is still capped on such a server.

**The answer can differ, though the traffic cannot.** In all these cases a server lacks the undoing, so that is [not called binding](../binding-changes.md). The tests named `KnownIssue*` above are now `*BeforeItsUndoingIsCalledBinding`.
