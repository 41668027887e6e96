# Outlines: what a new owner knows of silent servers

## The problem

When a zone took an allocator and a third of the servers, the peak workload lost 5.7% of that second and 2.5% of the next. Either death alone costs under 1%.
[The early opening](early-opening.md) must assume the worst of every cap, because it knows nothing of any:

| it assumes | which costs | though |
| --- | --- | --- |
| Every pool has the longest debt of any | All pools stay closed that much longer | Few pools ever owe over 30 ms |
| Every silent server holds and owes 1.5 even shares | Half of each cap until 400 ms, and a third until 800 | Most hold nothing of a busy cap, whose default slices were recalled |

## The rule

An owner keeps an *outline* of each cap (`ledger/outline.h`), and has it recorded on a majority of replicas **before** it acts on it.

| part | says | without an entry |
| --- | --- | --- |
| debt | No token takes longer to pay for | the shard's *floor*: 400 ms at first, then 30 |
| holders | No other server holds or owes anything | any may |

Every replica follows a log of them (`node/outlines`). A new owner uses its own copy if a majority shows that the copy lacks nothing that was recorded. Otherwise it opens as before.
No copy is ever sent to a new owner, and nothing is on disk.

Owners do this from level 3, in a region that names zones, once a majority has answered within 10 ms.

## Why it is safe

Let A be the last owner of a shard, and B the new one. The *versions* of A's book are the states after each entry of its log. An act is *live* while it still owns area: a slice until it
is given up and paid for, and a token until it is paid for.

**1. Every version from the last recorded one on covers all of A's live acts.** `OutlineKeeper` allows an act only within `allowed_`. That widens only when a majority has the entry, and one entry of a cap is on its way
at a time. It narrows at the moment that the narrower entry is written, to what was asked for during a *watch* that has just ended:

| part | a watch lasts | so an act from before it is over, because |
| --- | --- | --- |
| debt | 800 ms | A token is used within 400 ms, and paid for within 400 more |
| holders | 400 ms, and until the ledger's last release. It begins with all that are charged | The ledger's invariant: what is charged, or not yet released, covers all that anyone may use |

A watch on holders begins only when the ledger lists every server, and nothing is withheld. A server's charge rises by a raise, which waits for the record, or by its greeting, which names nothing that was not charged or withheld before.

**2. The floor covers what had no outline.** That is what A did before it began, and what earlier owners did. Their tokens are paid for 800 ms after A's start (step 5 of the early opening).
The floor falls only then. What earlier owners gave to servers is in A's books, or withheld, so 1 covers it.

**3. B's copy is such a version.** B uses it only if it is whole, and if a majority of replicas each say: "the last ballot that I confirmed before yours is A's, and my copy of its log ends no later than yours".

- *Nobody owned the shard in between.* Such an owner had a majority, which shares a replica with B's. That replica confirms rising ballots only, so it would name that ballot or a later one, and not A's.
- *B's copy has all that was recorded, or ever will be.* An entry is recorded when a majority has acknowledged it. That majority shares a replica with B's, which takes no entry of A's once it has promised B's ballot.
  So the entry lies before the end of that replica's copy, and so of B's.
- *A replica that has restarted* has a copy with a new name, and takes only messages that bear it. A answers a new name by adding its whole book to the end of the log, and starts the copy there.
  So the copy is past all that the earlier process acknowledged, or it has not begun, and then does not count. The replica's wait at its start keeps it from following a ballot below one that its earlier process confirmed, as for any promise.
- *When the list of replicas changes,* each replica forgets its copies in the same way. So B's copy was begun under the present list, and the entries since were recorded by majorities that meet B's.

None of this rests on a clock, but for the lengths of the watches. A clock that stands still only makes those longer.

**4. B's use of it.** The early opening's proof holds for each cap with that cap's bounds in place of the worst:

| B | because |
| --- | --- |
| opens after the floor's debt. A cap with a longer one hands out nothing for that much longer, and lists the servers that lack a default slice | D in that proof need only bound the debts of the cap in question |
| charges a silent server nothing if it is no holder | Its slice is zero in every state of its ladder but the headless one, which no pool or large slice overlaps. It is listed, so a welcome gives it no default slice |
| withholds for a cap at most 1.5 E, less the default slice, for each silent holder | That is the most that it withholds for any server |

A stays alive in a zone that is only cut off. It may go on lending and raising there, but only within the recorded outlines, and its tokens end with the short leases, as before.
An overdraft is lent as tokens from the same meter, so the outline bounds its debts too.

