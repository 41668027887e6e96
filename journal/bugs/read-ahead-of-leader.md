# A read showed a change that a later read lacked

**How it showed.** With replicas that poll the witnesses, 7 of about 9,000 seeds of the sharp faults had a read that lacked a command which another replica had applied. The write was still waiting for its answer.

**Cause.** A follower applies an entry that half of the witnesses know of, which it may learn before its leader does. Its reads then show the change, while the leader still answers reads with the position before it.

**Fix.** A follower finishes no read while it has applied more than a leader has called stable. Its next answer to a heartbeat tells the leader.

**Tests.** `GateTest.NoReadShowsWhatALaterOneAtTheLeaderLacks`. `SharpFaults.NoAttestationLeavesAChangeOut` requires each read to hold all that any caller has seen.

**Cost.** Such a read waits for two heartbeats. A server may still enforce a change, not yet acknowledged, a moment before reads show it.

**Rejected.** Making reads wait for every entry that the witnesses were told of. With a replica and the servers gone, one pending write would then stop all reads.

**Review.** By reading only. A former leader, or a replica that starts on a snapshot, also waits just until a leader has announced as much. Nothing was found.
