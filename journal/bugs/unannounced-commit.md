# A change that was saved, and that no other replica was told of

**How it showed.** Three servers of four died. A moment later the leader saved a change, fed it to the last server, and was cut from the other replicas before its next heartbeat arrived. Those two had a majority and a leader, yet under 4% of the cap passed from then on.

**Cause.** The new leader held the entry, but could not make it stable without the old leader or half of the witnesses. The server kept showing its version, so after a second both replicas took themselves to lack a change, and neither would own the slices.

**Fix.** A server's version shows that the next command is stable. Once a round of heartbeats has shown that nobody has led since, the leader knows that command to be the one in its own log, and applies it. It repeats that until it has the server's version.
It does so only for entries that it inherited, and never under `--trust-disk`, so a version of another history cannot make it skip the replication of its own.
A replica without a leader polls the witnesses instead, for as long as a server is ahead of it.

**Tests.** `ScriptedUnannouncedCommit.*`, and `GateTest.AStaleLeaderTakesNoCommandForOneThatWasAppliedElsewhere`. `SharpFaults.NoAttestationLeavesAChangeOut` gives every replica that word whenever it is true.

**Cost.** No message changed. A round of heartbeats for each such entry.

**Rejected.** Feeding servers only once a majority knows that a change is stable. A replica saves that knowledge lazily, and each change would reach the servers a round trip later.

**Review.** By reading, the leader need not have committed anything: it was elected with every stable entry, and the round rules out a later leader. A false version could only make an inherited entry stable early, and an acknowledgement still needs every voter or half of the witnesses. Nothing was found.
