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

## The options, and what each part gained

`sim run --delay-ms 1 --jitter-ms 0.2` on the peak with 96 servers and 10,000 groups, seed 5103. A third of the servers and one allocator fall silent at 1.5 s, and their flows move 50 ms later. Each row is one run.
The last column is the same workload with no fault, which lost 0.17% in every row that has it.

| design | that second, % | the next | lease messages and kB a second |
| --- | --- | --- | --- |
| Before | 5.69 | 2.53 | 6,400; 769 |
| Only the debts | 4.16 | 1.15 | |
| **Debts and holders** | **2.07** | **0.46** | 7,400; 859 |
| And overdrafts, so that a new owner may begin one at once (577de96a) | 2.07 | 0.46 | |
| And that overdraft covers what is withheld | 2.05 | 0.51 | |
| A standby that follows every slice, so that each raise waits (55704722) | 2.28 | 0.33 | 7,900; 984 |
| Debts, holders and overdrafts, but a quiet cap's first long debt records 400 ms | 2.93 | 0.58 | |

Exact slices lose as much over the two seconds. A silent server's slice counts only up to 1.5 E anyway, and holders are few. They also need a record for each raise, where a list needs one for each new holder.
The standby was a best case, as it left out the debts of cut slices.

The last row was the first version. It meant to spare a burst several round trips. But every full cap is quiet at its start, so eleven busy caps stayed closed for half a second.

Overdrafts were taken out again.

| not built | why not |
| --- | --- |
| One bound for each zone or server, on what it holds of any cap | Most caps are on their default slices, so that bound is never below a sixth of a cap for a zone. And one dense flow raises it to the worst |
| Servers name their slices in heartbeats | Each would have to name every cap whose default slice it has given up, ten times a second |
| A new owner fetches the newest copy | Copies differ only if a message was lost just before the death. It then opens as it used to |
| A standby that follows without being waited for | Its copy may lack the last raise, so it proves nothing |

## On new seeds

81eef045 against 89c5e122, in turn, on 32 cores that ran nothing else. [The manual](../docs/performance.md#the-loss-of-a-zone) has the commands. Each cell is that second and the next, in percent.

| | before | after |
| --- | --- | --- |
| Simulated, 96 servers | 2.93, 0.93; 2.77, 0.57; 6.40, 2.24 | 1.36, 0.09; 0.86, 0.04; 2.12, 0.11 |
| Simulated, 1,000 servers | 7.29, 1.36; 7.78, 1.51; 4.82, 1.48 | 1.38, 0.13; 1.63, 0.07; 2.50, 0.12 |
| The same on seed 5103, with the fault at 1.5 s | 5.92, 2.42 | 2.63, 0.21 |
| Real, 96 servers | 6.44, 3.01; 5.86, 2.94 | 3.52, 0.23; 3.41, 0.18 |
| Real, 500 servers | 9.62, 2.65; 11.47, 4.64 | 7.25, 2.17; 6.44, 2.06 |

The figures of a third real seed were cut off from the output. It too broke the floor at 500 servers, on both builds.

With no fault, on 1,000 simulated servers:

| | before | after |
| --- | --- | --- |
| Shortfall, % | 0.17, 0.15, 0.14 | 0.18, 0.15, 0.16 |
| Smooth delay at p99, ms | 13.8, 12.0, 14.3 | 14.1, 12.8, 12.8 |
| Lease messages a second | 60,700 | 62,000 to 62,300 |
| All control traffic, MB/s | 55.0, 55.6, 59.3 | 56.2, 58.4, 60.3 |
| Cores that the allocators' code took | 2.96, 3.52, 3.52 | 3.05, 3.73, 3.66 |

Real allocators took 3 and 10% more CPU on 96 servers, and 3 and 5% more on 500.

What is left is mostly the 200 ms for which the dead owner's pools stay closed: the short lease, and the floor's debt. So that second depends on how many full caps the dead allocator had.
The two real scenarios of 96 servers lost 3.9 and 2.9% in the simulator too. One of 200 servers and 600 Mbps, of which the case's own full cap is a large part, lost 6.0% (seed 564401).

That run lost at most 0.33% in any second of the zone's return, where 500 real servers lost 13 and 27%. So that loss probably comes from starting 168 processes on the cores that carry the traffic.

## An allocator's death alone

Outlines do nothing for it, since every server greets. Full caps lose the 75 ms of the others' patience and the 10 ms of the takeover. Two remedies were tried with switches, on the workload of the first table:

| | that second, % |
| --- | --- |
| As it is | 0.74 |
| With no fault | 0.07 |
| Pools start with the 65 ms that lay unused. The switch was unsafe, and only a bound | 0.66 |
| A roll call every 5 ms, and a patience of 30 ms | 0.36 |

Savings gain little, probably because a full pool is paced, and a burst would return as a hole a second later. A shorter patience nearly meets the target of 0.3%. But hosts that stall for 30 ms are common, each such stall would then
move shards, and that cost was not measured. Neither is kept.

## Checks

| check | result |
| --- | --- |
| A random ledger against every version that a successor could inherit | `tests/ledger/outline_test.cpp` |
| A log whose messages are lost, repeated and late, while replicas restart | `tests/node/outline_log_test.cpp` |
| A zone that is cut off with its owner, lives and floods, with the real planner and a random one | `ScriptedOutlines.*` |
| 400 seeds of `zones` | No second held over 100.2%. One missed the floor for huge trains |
| 200 of them with the random planner, on one shard and on 24 | No second held over 100.2% |

The `zones` family seldom silences an owner together with servers while a cap has an outline: 12 entries were inherited so in 20 seeds. So it checks the recording, and the scripted zones check its use.
