# A cold start after crashes in two steps

Open. `PowerCut.KnownIssueAFleetThatCrashesInTwoStepsNeedsTheLastServer` shows it.

Servers that crash leave the list of witnesses within a second. If the rest of the region fails after that, and one replica stays down, a cold start needs over three quarters of the servers that
outlived the others, however many of the others are up. Servers that [stop in order](bug-cold-start-needs-one-server.md) stay on the list.

No list gives both this and changes with one replica down and few servers left. If a1, a2 and s7 may acknowledge a change, then a0, s0 to s6 and an a1 on an old disk cannot rule one out.

| Considered | Why not |
| --- | --- |
| Keep crashed servers listed for some minutes too | It moves the fault: in those minutes the loss of a replica stops changes, and the crash of another stops traffic. `GateTest.TheLastFewServersBecomeTheWitnesses` requires otherwise |
| Never go below half of the roster | The same for good, and a cold start of eight would still need four particular servers |

The replica names the servers that it waits for, and `--trust-disk` starts the region without them.
