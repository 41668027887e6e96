# Plans, and the limits in force

## The problem

A group had one set of caps, which was both what was sold and what servers enforced. To suspend a customer, an operator
overwrote them, and had to keep the old ones elsewhere. An export taken meanwhile held the block. Any quota or boost built
on the API had the same flaw, and also raced with the tool that manages the plans.

## The design

| part | where | who knows it |
| --- | --- | --- |
| The plan | `GroupPlan`, with the members, ceilings and minimums beside it | allocators; files; `PUT` |
| Passing states | `PassingStates` | allocators; backups. Only a `PassingChange` sets them |
| Limits in force | `limits_in_force(plan, passing)`, cached in `Group::limits` | everyone. Servers, meters and ledgers know nothing else |

- **The function reads no clock.** A boost that has run out is in force until a saved command ends it. Replicas that
  derived limits from the time would differ at one version, and servers would need the end too.
- **A write of the plan never touches the states,** so a tool that applies plans cannot lift a suspension. A staged import
  follows the live group's states up to its switch, as it follows protection. A restore brings the backup's.
- **Checks go by the plan.** `min_cap` may not rise above the plan of a boosted or suspended group: the next snapshot
  would not load. Minimums are checked against the plan, and no state so far puts a lower cap in force but a block.
- **The digest is of the plan,** and is what 0.5.0 computes while a group has no state.
- **`kPlanFields`** is the one list of a plan's scalar fields, for JSON, CSV, commands, events and images. Each format has
  one overload for each type. The words of the record of changes stay written out, as replicas of two releases must
  agree on them.

What follows fits without a new idea. A quota is a field of the plan and an `is_over_quota` state. Groups that share one
name it in their plans, and the controller sets the state of each in one command. Burst credit is a peak in the plan and
a state that says whether credit is left. The first of those must also scale the minimums in force.

Not chosen: a second group of caps that servers switch between by their own clocks. It would end a boost during an
outage of the allocators, but a strict cap would then depend on wall clocks.

## A write that changes nothing

Under `SIXTH_RULES` the planner drops each group that comes out alike, and a command that leaves no note takes no version.
It still goes through the log. An answer from one replica's read would be quicker, but would leave the idempotency key
unspent, and a late copy could then undo a later write. Its result has the group's version, so `If-Match` and `--wait`
work as after any write.

## One address in a large group

An edit unpacked, sorted and packed the whole list, and then the revision, the event and the monitor each compared two
whole lists. Over 8,192 members that also made it a heavy change, which waits for the one before.

A `PackedList` is in pieces of 2 KiB that versions of a group share. An edit rewrites the pieces that it touches, and a
comparison skips the shared ones. A short list is one string, as before.

- `absl::Cord` shares in the same way, but each append to a shared one adds a node, and it cannot be searched by address.
- A base list with a tail of recent additions needs a heavy merge now and then, and does nothing for removals.

The first version tried each of a move's 100,000 addresses on each of 2,000 groups, and a test of cuts caught it at 94
times the cost of making the groups. A search now skips all addresses that fall in one piece.

## Boosts

The leader's `PlanController` looks at the soonest end in an ordered set that the catalog keeps, so a region without boosts
pays nothing. It keeps no state of its own. Its command says "this time has been reached" for up to 1,000 groups, and not
"end this boost", so a copy that comes late spares a boost that has been renewed meanwhile. It goes through the write gate,
as a million ends at once must not outrun the servers.

A boost is asked for by its length, and the node that takes the call dates it by the region's clock. With the caller's or
one replica's wall clock, a clock that is an hour wrong would give or take an hour. That clock used to reach the node in
whole seconds, and now comes with the instant at which the second began.

`suspended` and `boost` are inside `in_force`, which a `PUT` ignores, and not beside the caps. A `GET` can then be sent
back as it is, and `{"suspended": true}` is still refused, where ignoring it would leave the customer online.

## Measured

Three allocators, two servers and one client shared two cores of a busy host, with no traffic. So only figures of one run
compare with each other.

One address was added for each call, to groups whose members were in random order. CPU time is for each write and
allocator, in three rounds. The host was busiest during the first two runs that are listed.

| members | 20 | 2,000 | 190,000 |
| --- | --- | --- | --- |
| Before, ms of CPU | 4.5 to 5.7 | 5.0 to 8.4 | 102 to 112 |
| After, as the host grew calmer | 5.2, 2.0, 1.2 | 5.2, 1.9, 1.3 | 4.2, 2.4, 2.3 |
| After, on a calmer host | 0.8 to 1.0 | 0.9 to 1.0 | 1.4 to 1.7 |
| The same in writes a second | 335 to 415 | 355 to 396 | 221 to 267 |
| Removals a second | 354 to 430 | 332 to 363 | 173 to 196 |

The largest group still cost about 0.6 ms more. A profile of `members_bench` showed two causes that an addition can avoid.

- The digest hashed the whole list, and must stay what 0.5.0 computes. Members are added at the end, so the hash now goes on
  from its state before the last piece. Each thread remembers one list, so two large groups that are edited by turns gain nothing.
- The difference of two lists put every piece in a hash set. It now skips the shared ones at both ends first.

In that profile of additions and removals together, they had 21% and 12% of the samples. They were timed only together.

| three runs each, by turns | 2,000 members | 190,000 |
| --- | --- | --- |
| An addition, in µs of a replica's CPU, before | 30 | 174 to 178 |
| After | 21 to 30 | 49 to 52 |
| Writes a second through the API, before | 431, 363, 195 | 302, 304, 172 |
| After | 393, 301, 249 | 385, 290, 231 |

The host had a load of 40 to 65 and 0.2% stolen time, so only the two figures of one run compare. What still grows is the copying
of a pointer for each 400 members or so. A removal from 190,000 takes 0.5 ms, as before: it searches the list, and hashes it anew. Ceilings are
copied and hashed too.

| one run each | 30,000 groups | 1,200,000 |
| --- | --- | --- |
| A boost, its end, a suspension and a resumption: medians of 300 calls | 3.6 to 5.3 ms | 3.2 to 4.1 ms |
| A `PATCH` of a cap, likewise | 5.1 ms | 3.9 ms |
| From a boost's time until its end is binding, five times | 91 to 101 ms | 50 to 102 ms |
| 5,000 boosts that run out within one second: when the last end was sent, after that second | 12 ms | 9 ms |

A group takes about 100 bytes more on an allocator, by the sizes of its structures. That was not measured.

The second checker ran with `--light --servers 4` on those two cores. The part `nodes` held every promise, with 10 boosts.
Two runs side by side, of `outages` and `paths`, were invalid, as the checker could not send its packets, and showed holds
of up to 0.42 s. `outages` alone had a hold of 0.35 s and safe shares of 89.6%, while nodes waited up to 280 ms for a core.
None of the four runs found anything wrong with a boost, a suspension or their group.

## Open

- `explain` calls a past suspension a block. Only the record of changes and the events say which it was.
