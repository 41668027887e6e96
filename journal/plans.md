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
