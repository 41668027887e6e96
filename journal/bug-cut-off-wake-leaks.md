# cut-off-wake-leaks: a server whose clock stood still, and which wakes cut off

**How it showed.** It used its old slices for 400 ms and its grace for 400 ms more, beside their new holders: 112 to 143% of a strict cap.

## Closed: where it can know

| it could know, as | fix | test |
| --- | --- | --- |
| a peer reaches it | Each round, a replica also hands its reminders to one server that it hears, in turn, which passes them on | `ScriptedWake.AServerThatOnlyAPeerCanReachLeaksNothing`, 117 to 120% before |
| peers reach it, and no replica runs | [Collectors remind it](bug-headless-wake-leaks.md) | `ScriptedWake.AServerThatWasPausedWithTheReplicasLeaksNothing` |
| it is cut off together with a collector | That reminds each server that neither pledges nor declines, and the backlog shows the stop | `ScriptedWake.AServerThatIsCutOffTogetherWithAPeerLeaksNothing` |
| its wall clock saw the stop | Before each send it looks whether that has jumped 5 ms ahead of its own clock. If so, it sends nothing until the reminders of a majority of replicas show no stop, and revokes if they have not within 150 ms | `PausedMachine.LeaksNothingWhenItWakesCutOffIfItsWallClockSawThePause`; `StoppedClock.*WallClock*` |

To revoke at every jump would have been simpler, but a wall clock may be set at any time, and a new lease takes several round trips.

**Cost.** One reading of the wall clock for each send. A wall clock that is set forward holds a server's capped traffic for one round trip; a data plane that embeds the library waits 2 ms and then drops. In an outage it costs a new proof of the pledges.
While a server is silent, each replica sends one more message a round for every 24 such servers. If only one peer of N can reach it, its turn takes up to N rounds of 60 ms.
All stops were emulated. A real hypervisor may set the wall clock only some time after the wake, and the leak lasts until then.

**Review.** The argument below holds. It gives no excuse where a peer or a clock could tell, and three such cases were open or harmful:

- A server that was cut off together with some peers got no reminder: 43 of about 170 simulated wakes leaked. Collectors now remind it. A peer has no stamp of the server's to echo, so that works only
  once the partition is about 1.6 s old and the stop has lasted 0.7 s of that, and only if one of the nine or more collectors is on its side. Shorter stops still leak there, up to 121%, as a second `ScriptedWakeKnownIssue` shows. To close them, every server would have to exchange heartbeats with every other.
- One replica that had slept on the same host could explain a jump of the wall clock. It now takes a majority, which is asked again every 20 ms: `StoppedClock.AReplicaThatSleptWithTheServerDoesNotExplainItsWallClock`. A majority that has slept with the server still can.
- [A wall clock that was only set could cost the lease](bug-wall-step-costs-a-lease.md).

## Open: nothing reaches it, and all its clocks stood still

`ScriptedWakeKnownIssue.AServerThatNobodyCanReachLeaksNothing` keeps this case. No design has the strict cap, the floor and usable leases in it.

To the server, the wake is a partition that began a moment ago. Let B be what it will still send of a cap without hearing from anyone; a lease that is bounded in bytes makes B explicit. To the owner it is a dead server, which may wake in any later second.
So the owner must keep B back in every second, for good, and for each such server.

- **The floor** leaves 10% of a second for all of them together. If a group's traffic moves from each server that dies to the next, up to N − 1 die holding the whole cap. On 96 servers that allows a B of 1 ms of the cap; on 4, 33 ms.
- **A server that carries the whole cap** must have a round trip's worth in hand, or it stops between renewals. The floor is owed up to 50 ms, which is already too much for three dead servers.
- **Servers keep using their leases** when the majority is lost, which is a B of 400 ms.

A bound that shrinks with each death would keep the cap by giving up the floor for good after a few crashes, which are far commoner than this. So it was not built.
