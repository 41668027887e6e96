# One `PATCH` stopped every replica

## How it showed

A group listed `10.0.0.0/16` 200,000 times, and one `PATCH` removed its addresses one by one. At 13 ms a copy, every replica would have applied nothing for 43 minutes, and again after each restart.
Merging 1,999 groups of 50 addresses took 2.9 s.

## Cause

`cut_out` walked the holes anew for each member, and only the pieces that it kept were limited. `take_from_others` tried every hole on every group. The rewriting of IPv4-mapped members had the same flaw: it
listed other groups' addresses once for each copy of a member.

## Fix

Only the outermost members are cut, once each, and a member's remainder is the pieces that lie in it. Two covers are intersected from the shorter one. The outcome is the same to the byte, so a log
that holds such a command now replays quickly, to the same state. Refusing the call by a count of steps would have left those logs stuck, or changed their outcome.

## Tests

`Cuts.AMemberThatIsListedManyTimesIsCutOnce` and `MergingGroupsDoesNotTryEachAddressOnEachGroup`. `Cuts.GiveWhatHalvingEachMemberGives` compares with the old method.

## Cost

Nothing.

## Review

Lists of up to 199,000 copies, holes, nested prefixes, moves and ceilings each cost a replica at most 0.35 s of CPU, saved or refused. Both tests of cost fail with the old loops.
