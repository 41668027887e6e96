# A cold start after crashes in two steps

Open. `PowerCut.KnownIssueAFleetThatCrashesInTwoStepsNeedsTheLastServer` shows it.

Servers that crash leave the list of witnesses within a second. If the rest of the region fails after that, and one replica stays down, a cold start needs over three quarters of the servers that
outlived the others, however many of the others are up. Servers that [stop in order](cold-start-needs-one-server.md) stay on the list.

No protocol gives this, and also changes with one replica down and few servers left, and survives an old disk. Take two histories in which s0 to s6 crash, and later a0, a1 and s0 to s6 start again:

1. Two seconds after those servers, everything else crashes. No disk is old.
2. At that instant only a0 crashes. a1, a2 and s7 acknowledge a cut and crash, and a1 is put back on its disk of that instant.

The nodes that start have the same disks in both. Service in the first is service by the old cap in the second.

| Considered | Why not |
| --- | --- |
| Keep crashed servers listed for some minutes too | It moves the fault: in those minutes the loss of a replica stops changes, and the crash of another stops traffic. `GateTest.TheLastFewServersBecomeTheWitnesses` requires otherwise |
| Keep both lists, with changes needing half of each and a start most of either | Traffic would resume in every case, but with most servers dead the loss of one replica would stop all changes, cuts too |
| Never go below half of the roster | The same for good, and a cold start of eight would still need four particular servers |

The replica names the servers that it waits for, and `--trust-disk` starts the region without them.

**Review.** `PowerCut.TheLastServerMayHaveWitnessedAChangeThatTheOthersLack` plays the second history. The change is acknowledged, the same nodes start, and they wait as in the first, until the replica that holds it is back.
So the argument holds. It rests on two guarantees beyond the five promises: that a change survives an old disk, and that changes go on with one replica and most servers down. Giving up either would mend this case.
