# Two changes of replicas that left no leader

Both showed in the simulator of consensus.

## From two replicas to one

The leader sent the list without its follower, and crashed before its own sync. By its disk it needed the follower's vote. The follower had the longer log, and by its own list
could not campaign. With three or more, those that stay are a majority of the old list too, so only this step is exposed.

The leader now sends a list that leaves it the sole voter only once it has synced it. That costs one sync in a step that could not be committed without it anyway. Other lists are sent at
once, so that the followers can still outrun a leader whose disk is stuck.

`MembershipTest.ShrinkingToOneSurvivesTheLeadersCrashBeforeItsOwnSync` shows it.

## An addition that was called off

The newcomer had become a voter. The call-off took its address out of the region, and every replica restarted before it was demoted. Nobody could answer or ask it, so without
witnesses every gate waited for a replica that ran.

Each member list now carries its members' addresses, and a replica routes by them to any member that the region does not name. The field is new in the stored entry. Older entries
lack it and still open, and older programs ignore it.

`MembershipTest.AVoterWhoseAdditionWasCalledOffIsStillReachedAfterARestart` shows it, as did seed 272 of `SharpFaults.AfterChosenMessages*`.

Taking the address from the newcomer's own listing was not built: it forgets it too, once it has applied the call-off.

**Review.** Both tests fail without their fixes. Of seeds 300,001 to 310,000 of `SharpFaults.WhileReplicasComeAndGo*`, none lost a change, and 300511 had no leader in the end: an addition to a single replica was called off after the newcomer had its vote,
the first replica crashed, and the newcomer stayed off because the region no longer named it. Two voters cannot go on without one, so that seed still fails, until the newcomer is started.
The fault was that `status` had ceased to list the newcomer, so that `fleet remove` called it removed. It is now `leaving` until the change ends (`AllocatorList.*`).

`MembershipTest.KnownIssueASecondVoter*` shows it without a seed, and that starting the newcomer ends it. The first replica cannot go on alone: the two may have saved more than its disk holds.

**Review.** Two histories leave the first replica the same disk. In one the newcomer is merely off. In the other the two saved a cut, and the first was then put back on its disk from before.
The servers cannot tell them apart, as a change that every replica holds needs no witness. So going on alone would take giving up old disks, and no fix was built.

**Review.** To refuse the call-off once the newcomer votes would not help either. Its removal then passes through the same state, in which two voters have yet to save a list of one.
