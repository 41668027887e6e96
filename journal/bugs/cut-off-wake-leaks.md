# cut-off-wake-leaks: a server whose clock stood still, and which wakes cut off

**How it showed.** It used its old slices for 400 ms and its grace for 400 ms more, beside their new holders: 112 to 143% of a strict cap.

## Closed: where it can know

| it could know, as | fix | test |
| --- | --- | --- |
| a peer reaches it | Each round, a replica also hands its reminders to one server that it hears, in turn, which passes them on | `ScriptedWake.AServerThatOnlyAPeerCanReachLeaksNothing`, 117 to 120% before |
| peers reach it, and no replica runs | [Collectors remind it](headless-wake-leaks.md) | `ScriptedWake.AServerThatWasPausedWithTheReplicasLeaksNothing` |
| it is cut off together with any peer | [That peer reminds it](#peers-on-the-same-side) | `ScriptedWake.AServerThatWakesSoonAfterItWasCutOffWithAPeerLeaksNothing`, `*APeerThatLostTheReplicas*`; `StoppedClock.APeer*` |
| only a collector reaches it | That reminds each server that neither pledges nor declines, and the backlog shows the stop | `ScriptedWake.ACollectorTellsAServerThatNoOtherCanReach` |
| its wall clock saw the stop | Before each send it looks whether that has jumped 5 ms ahead of its own clock. If so, it sends nothing until the reminders of a majority of replicas show no stop, and revokes if they have not within 150 ms | `PausedMachine.LeaksNothingWhenItWakesCutOffIfItsWallClockSawThePause`; `StoppedClock.*WallClock*` |

To revoke at every jump would have been simpler, but a wall clock may be set at any time, and a new lease takes several round trips.

**Cost.** One reading of the wall clock for each send. A wall clock that is set forward holds a server's capped traffic for one round trip; a data plane that embeds the library waits 2 ms and then drops. In an outage it costs a new proof of the pledges.
While a server is silent, each replica sends one more message a round for every 24 such servers. If only one peer of N can reach it, its turn takes up to N rounds of 60 ms.
All stops were emulated. A real hypervisor may set the wall clock only some time after the wake, and the leak lasts until then.

**Review.** The argument below holds. It gives no excuse where a peer or a clock could tell, and three such cases were open or harmful:

- A server that was cut off together with some peers got no reminder: 43 of about 170 simulated wakes leaked. Collectors now remind it. A peer has no stamp of the server's to echo, so that works only
  once the partition is about 1.6 s old and the stop has lasted 0.7 s of that, and only if one of the nine or more collectors is on its side. Shorter stops still leaked there. That was thought to need heartbeats between all servers, and does not.
- One replica that had slept on the same host could explain a jump of the wall clock. It now takes a majority, which is asked again every 20 ms: `StoppedClock.AReplicaThatSleptWithTheServerDoesNotExplainItsWallClock`. A majority that has slept with the server still can.
- [A wall clock that was only set could cost the lease](wall-step-costs-a-lease.md).

### Peers on the same side

A server whose heartbeat a majority has not answered reminds those that follow it in the roster, up to the first that answers (`lease/clock_stop/peer_watch`). So each sleeper has a watcher on its own side, and a side sends about N messages a round in all.
The watcher seldom has a stamp of the sleeper's. It echoes a replica's instead, which the sleeper compares with that replica's earlier answers to itself. An answer that comes 8 ms late gets a reminder too, for a stop between two rounds.

Each row is 600 simulated wakes of a server that is cut off with one peer: on 4, 8 and 24 servers, with up to 20 ms of delay, and stops of 10 ms to 2.1 s that begin up to 0.8 s after the cut.

| | over 101% | worst second |
| --- | --- | --- |
| before | 368 | 129.2% |
| after | 0 | 100.17% |
| the server was headless | 0 | 100.17% |
| only stops of under 160 ms, in the first 100 ms | 0 | 100.83% |
| those, and the peer had lost the replicas 2 s earlier | 0 | 100.98% |

**Cost.** None while a majority answers in time. In an outage each server sends 50 more messages a second, and 100 for the first 0.8 s. One that is cut off alone sends 25 a second to each peer. A heartbeat that a majority misses costs eight reminders and their answers.

**Review.** An independent tester restarted the one peer as the stop began, and got 117 to 122%: a process without a table has no roster. It now reminds the peers of its region file from 0.3 s to 1 s after its start, and the backlog shows the stop
(`ScriptedWake.APeerThatRestartsBehindThePartitionTellsItToo`).
A peer that was paused too, on a running clock, first waited for a heartbeat to be missed: 101.9%. It now reminds as it wakes (`*APeerThatWakesJustBeforeIt*`), so the sleeper sends only for as long as it is awake before that peer.

**Tried.** Servers first checked in with the last peer to remind them. One reminder then took a server from its watcher, which reminded eight more, and that never settled: 421 messages a second for each of 1,000 servers, where 300 are allowed.

### A peer that has just restarted

Its backlog was a sign only from 0.7 s after its start, since a false alarm costs a lease. A doubt costs only a round trip. So the peer now reminds from 20 ms after a restart, and tells its age.
If that age runs 50 ms ahead of the server's clock, the server holds its traffic and asks the replicas, as for a jump of its wall clock: `ScriptedWake.APeerThatRestartsJustBeforeItWakesTellsItToo`, 118% before.

Of 400 simulated wakes up to 1 s after such a start, 304 passed 101% before and 24 after. Those all came within 90 ms of it. Nobody was in reach during such a stop, and the peer knows nothing of it, so it is the open case below.
A process on an empty disk still waits 300 ms before it reminds, as it may be one of a whole new fleet.

**Review.** In the first version, storm 784 held packets for 356 ms. A restarted replica's reminders, passed on over a path with jitter, read as a peer's age and raised doubts. They now lose that field on the way: `StoppedClock.ARestartedReplicasReminders*`.

### One peer of many

Reach is not transitive here. The one peer also reaches a replica, so all that it sees is normal, and the replicas' errands come to it only in its turn. The server found it by itself within about 180 ms.
It was thought that every peer would have to remind every silent server every 20 ms. But a reminder waits in the socket, and one from the moment of reuse shows every stop that matters.

So when the owner proves a short lease or a lease over, it has every server that it hears pass one reminder on: `ScriptedWake.AServerThatOnlyOnePeerOfManyCanReachLeaksNothing`, 105.6% before.
Of 400 simulated wakes on 12 to 96 servers, with up to 20 ms of delay, 61 passed 101% before, with up to 107.3%. None does now, and the worst second held 100.4%.

**Cost.** About 4 N messages for each server that dies, and half as many for each short lease that lapses. The owner sends at most 10,000 lists a second. There is none for a server that it hears.

If that one reminder is lost, or the link comes up only later, or the peer hears no owner either, the server must still find the peer by itself: `StoppedClockAmongMany.*`.

**Tried: each list twice.** With 96 servers, and a fifth of the one peer's messages lost, 5 of 200 simulated wakes passed 101%, with up to 103.8%. With the lists doubled, 2 did, with up to 103.7%.
No number of copies closes the case, and each adds as much again to what a fleet that is short of CPU pays for its lapses. So it was left out.

### Injected delay

A tester's wakes beside a peer with `degrade` held up to 102.1%. The injected delay began when the woken server read a reminder, where a real path's would have passed during the stop. It now comes before the reminder is sent:
`TransportTest.AReminderIsDelayedBeforeItComesToItsSocket`. The same steps gave 101.7% before, and 100.2% in three runs after.

## Open: nothing reaches it, and all its clocks stood still

`ScriptedWakeKnownIssue.AServerThatNobodyCanReachLeaksNothing` keeps this case. No design has the strict cap, the floor and usable leases in it.

Let a server that carries a whole cap go on for T after the last message that it gets. A lease that is bounded in bytes only states T in other units. Take three histories that are the same until server s is cut off:

1. The majority is lost at that instant. s sends for T.
2. s dies. The traffic moves to another server, which is owed 90% of the cap from 2 s on.
3. s stops with its clocks, the traffic moves, and s wakes in a later second with traffic of its own.

s has the same state, clock readings and messages in 3 as in 1, so it sends for T. All others have the same in 3 as in 2, so they send 90%. That second holds 90% + T, and the promise allows 101%: T is at most 110 ms.

The same steps can be repeated, with the traffic moving on from each server that stops, and all wake in one second. With m of them, the sum of their T is at most 110 ms, and the floor is owed until only K + 1 servers are left.
On 96 servers that is 1.2 ms each. A server would then stop whenever the allocators were silent for 1.2 ms, which is no lease to keep using, and keeps no floor on a path with jitter or loss.

A T that halves with each death fits that sum, but is under a round trip of 50 ms from the second death on, for good: a dead server's T can be given out again only once it is heard, or the operator says that it is off.
Crashes are far commoner than this, so it was not built.

**Review.** A third reading found no gap. In history 3 the server may send less than in 1 only if it sees some difference, and it has none: its packets come at the same readings of its clock, as what arrived during the stop may have been lost.
The floor cannot give way to the doubt either, since 2 owes it for ever. To meet even the bound for one stop, the owner would have to keep a tenth of the cap back for good after a death, which is all the margin that the floor has.

**Review.** A fourth reading found the conclusion sound, and three points to sharpen:

- s need carry only 90% of the cap, so T may be 122 ms. As bytes it is 11% of a second's cap either way.
- Peers could stream messages to s, so a short T needs no short round trip. But the floor is owed on a path that delivers nothing for 40 ms and then all at once, so s must be able to send about 4% of a second's cap after one such bunch. Three or four servers that stop just then pass the 11%.
- It assumes that the next hop forwards whatever it gets. It shows that some excess must remain, and not that 43% is the least.

**What the argument does not cover,** as the tester of the fixes to leases (a model) read it. It holds for a server that nobody reaches, with all its clocks stopped. It says nothing of:

- The size of the excess. Its T does not explain the further 400 ms of grace.
- A peer on a slow path that keeps failing, or the other open cases in which something could tell the server.
- Traffic that is blocked, or has no cap.

## Tried: no grace, and the host's clock

**No grace** was built, by ending the ladder's grace with the lease. Each figure is the range of three new simulated seeds. The wake is that of `ScriptedWakeKnownIssue.AServerThatNobodyCanReach*`. The losses are of traffic at a quarter of its cap, spread over all servers, as the time that it would take to send them.

| servers | fullest second of the wake | without grace | lost as an outage begins | lost when all allocators stall for 0.5 s |
| --- | --- | --- | --- | --- |
| 4 | 119.8 to 121.9% | 109.9 to 111.9% | 238 to 256 ms | 181 to 190 ms |
| 24 | 108.8 to 110.4% | 107.1 to 108.7% | 268 to 284 ms | 160 to 166 ms |
| 96 | 104.0 to 106.0% | 103.6 to 105.6% | 270 to 279 ms | 165 to 169 ms |

With the grace, those losses are 0 and at most 5 ms. The grace adds 0.4 s of cap ÷ N to the leak, which is 0.4% on 96 servers, and no case falls to 101% without it. Every customer would pay a quarter of a second of traffic at each outage for that. It was not kept.

**The host's clock** (`ptp_kvm`) would show the pause on KVM, if it were read before each send. The guest that was at hand has no such device, so it was not built. Each reading is a system call and an exit from the guest.
A bare exit (`cpuid`, 200,000 times, three runs) took 9.9 to 10.9 µs there, where a whole datagram costs [under 1 to 2.6 µs](own-queue-drops-are-billed.md). A host that does not nest its guests should be faster.
The kernel's programs cannot read such a clock, so an attached server would gain nothing. Reading it on a timer would cost little, and cut a relay's leak to about that timer's gap, but it needs a real hypervisor to test on.
