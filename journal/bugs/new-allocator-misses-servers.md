# Replacing allocators cut servers off, while `status` said healthy

**How it showed.** An independent tester moved the servers to other addresses, and later replaced two allocators with ones whose files did not list them. After the first, `status` was healthy. After the second, two servers of three had no lease.

**Cause.** The roster keeps a moved server's first address, so a newcomer answered to that one. Nothing showed that a replica was out of touch with a server while the others made a majority. A firewall has the same effect.

**Fix.** Each replica's `Presence` lists the servers that have not answered it for a second. `lease/voter/reachability` keeps those that another replica does reach. After one more second `status` names them, on every replica,
and a change of allocators is refused if it would take such a server's majority. A newcomer counts as not reaching it. The manual says that a later node's file must list the servers that have moved.

**Test.** `Slips.NoChangeOfAllocatorsCutsAServerOffFromItsMajority`. In the tester's steps the second `fleet replace` is now refused.

**Cost.** A bit for each server in a `Presence`, only while one is silent.

**Rejected.** Answering wherever a server speaks from: a second process under its name would get answers. Writing a move into the roster by itself: a stale file and a replaced server's old process would change the roster for good.

**Review.** Another tester replaced a region's only allocator with exit 0, and cut two servers off: the removal came before the newcomer's misses had lasted, and those servers had no majority left to take.
The check now goes by each replica's last word, with 503 until a miss has lasted, and also refuses to remove a replica that such a server still reaches (`Slips.TheOnlyAllocatorThatAServerReachesStays`).

**The addition.** With one allocator the newcomer is needed for every lease, and the check could not know beforehand what it reaches. But a joining replica already gets every server's heartbeats, and reports its misses.
So the leader now gives it its vote only once no server would lose its majority by that, and additions are no longer checked beforehand. `fleet replace` of an allocator that misses servers therefore works too.
`Slips.ANewcomerWaitsForItsVote*` failed before, and `Joining.*` has the cases. A second allocator gets its vote up to 0.5 s later. A server that is down at that time cannot be checked.

**Review.** With the newcomer held back, the lone allocator was restarted six times and paused three. After a pause of 1.7 s it had heard no server for a second, took them all for dead, and gave the vote.
A doubt now lasts 5 s unless every server would have its majority (`Joining.ALeaderThatWakes*`), so beside a dead server a second allocator waits that long.
Regions of one to five allocators also went through 54 random changes under writes and kills. None hung, and none of 6,774 acknowledged writes was lost.
An independent tester found the same, and that a restart of the missed servers gave the vote too. A server that the newcomer was seen to miss is now waited for until it is reached or leaves the roster (`Joining.AServerThatItWasSeenToMiss*`). A leader that restarts meanwhile has only the 5 s.
If the awaited server dies, the join waits until it is back or removed, and `status` says so.

**A server that was down.** It cannot be checked, so the cause had to go. From level 2, a node that hears another from an unknown address asks the allocators. One that has found it moved from the same entry of the roster says where,
and the asker uses that address once the node answers there. So some file must still name the address. `MovedNode.IsFoundByAnAllocator*` tests it, and `test_a_new_allocator_learns_*` in `tests/network`, which failed before.

**Review.** At first that word took the place of the address in the asker's own file. The tester of these fixes (a model) moved the servers a second time, and they were lost for good.
It is now kept beside that address, and the first test goes on to such a move.

**A leader that restarts.** It forgot an awaited server that was down. The newcomer reaches the same verdict from the same presences, so from level 2 it lists those servers in its own, and every replica waits for them.
Only the newcomer tells, so no echo can keep a wait alive. That needs no change to the log, and costs no byte outside such a join. `Slips.ANewcomerGoesOnWaiting*` failed before, and `Joining.TheNewcomerTells*` has the rule.

**What is left.** If a firewall parts the newcomer from a server that is down all through the join, or while both the leader and the newcomer restart in it, that server may come back without a majority (`Joining.KnownIssue*`).
Such a server looks like a dead one, and to wait for those would keep a region with a dead server from gaining an allocator.
