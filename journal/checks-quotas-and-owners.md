# An independent check of quotas, tokens, outlines and concentrators

The checker was a model that wrote none of this code. It took one hour, on three cores of a machine with a load of 35 to 130, and up to
half of their time stolen. So it judged counts, answers, caps and leases, and no floors. It used the authors' own builds of about the commits named.

## Quotas and customers' tokens

On real processes, first at `0a7e5749`, and again after the mends at `c7363a54` and `39f45bd5`.

| what broke | now |
| --- | --- |
| A top-up alone blocked a pool in which no group had a quota | Mended, and checked again |
| [Old sums bound a pool early](bugs/old-pool-sums-bind-early.md), when a group rejoined it, or one import moved its quota | The same |
| [A leader that could not hear one server](bugs/deaf-leader-binds-a-quota-late.md) bound a quota 9 and 22 s late | The same: 2.0 s |
| After that mend, [a replica that had been cut off](bugs/cut-off-replica-binds-a-pool.md) blocked a pool 7 s after a top-up, in five runs of five | The same: none of three |
| [An old idempotency key](bugs/old-key-revives-a-token.md) made an earlier customer's secret read a new group of that name | The same |
| Each top-up gave every other group of its pool a version and an event | The same |
| [A group that an import brings back](bugs/returning-group-lacks-its-top-ups.md) has its count, but not its top-ups, and is blocked | Mended later, and not checked again |

An import also ignores columns named `pool`, `direction` or `monthly_quota`, as it does any unknown one. With only the last, it [removed the quota](bugs/import-removes-a-quota.md), which was mended later.

| what held | how it was tried |
| --- | --- |
| No quota bound early, and each count matched its bill, or lay between that and the bytes that arrived where servers lost disks | Five storms of 2 to 2.5 minutes, with 146 kills, pauses, cuts, wiped and rewound disks, imports and restores, and 249 bindings |
| The same for pools, after the mends | Four storms, with 104 faults and 1,400 edits |
| It bound within 1.3 s | Ten lasting faults, one at a time; and 30,000 quotas, with a pool of 5,000 |
| The month's end | A shifted clock: calm, with the leader killed, with all allocators down, and with last month's backup |
| Counts survive | Restores along three regions; the loss of every allocator's disk, and `adopt`; an upgrade from 0.5.0 |
| A token named no other group and no node | Every route of the API; 294 answers beside a busy neighbour under faults; an earlier group of the same name |
| No revoked token got an answer | 23,000 calls to all allocators, each just after the revocation, in the storms |
| One customer shut nobody out | 900 connections that call without pause. Others' slowest calls took 220 to 380 ms in place of 20, as under a stranger's flood |

In Chromium, the page showed a token nothing of another group or of a dead server, and signed out once it was revoked. 1.2 million groups were not tried.

## Outlines

The checker read [the proof](outlines.md) and the code of `89c5e122`, and found no hole. It looked hardest at restarted replicas, changes of their list,
owners in a row, late greetings, and an outline that narrows while a wider one is on its way.

Its schedules start bursts and new holders within milliseconds of cutting off a live zone with its owner. Most also restart, pause, slow or cut another replica
beforehand, or heal the cut or cut the next owner soon after. No second passed a cap by 1%: in 1,500 simulated on a build from just before that commit, 200 on one after it, and 14 on real
processes, whose fullest second had 100.2%. They were not played with a rule removed, so how much they can catch is not known.

## Concentrators

On a build from just before `c076d366`, no other server lost a lease.

| where | faults of the concentrators | result |
| --- | --- | --- |
| 768 simulated servers, 2 s each | Eleven kinds: killed, cut from the allocators or their cells, either way, lossy, slow, or paused again and again | A shortfall of 0.2 to 2.0%, and 3.2% with an allocator paused too. It is 0.18% with no fault |
| 17 real servers of a roster of 768 | Eight kinds, all of them kills, stops or pauses, of up to all nine candidates | No lease lost. Cuts were not tried here |

## Changed tests

The rows of [changed-tests](changed-tests.md) under "For shards that stay" and "For sealed control traffic" are as strict as what they replaced, or stricter.
The known issue of busy shards that move has no expected failure any more. Storms that move them were added after this check said so.

"On a starved host" is looser, by design. One second in which one core loses a tenth allows the skip, and it is also taken if a second reason for an invalid run follows the harness's loss.
