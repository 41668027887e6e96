# headless-wake-leaks: a woken server leaked with reminders in its socket

**How it showed.** A server's clock stood still, and it woke within everyone's reach. A strict cap got 102 to 111%.

**Cause.** A reminder showed a stop only by the age of an echoed stamp, which fails in three ways. Each now has a sign of its own, in `lease/clock_stop/detector`:

| way in | sign |
| --- | --- |
| The replicas had restarted, and had no stamp to echo | The reminder says that vouches hold, which they cannot while the server is headless. For a leased server: the replica's new process is older than its old one's last answer |
| After a long partition, the allowance for drift hid the stop, and from 71.6 minutes on the field was full | The same word of vouches |
| The replicas slept with the server, and its peers went headless | Collectors remind those that have not pledged that N − K have, which they cannot while the server is vouched for |

Reminders that say nothing could fill the socket first. So a backlog is a sign too: 300 ms more of them at once than there was time to send.

**False alarms.** These signs rest on no stamp of the server's, so a late message can give them. The first version revoked leases in the rig's random faults, which delay by up to 320 ms and replay for 2 s. Now only the newest reminder of a sender's spell counts,
a contradiction counts once the server's own state is 600 ms old and its process 2 s, and each spell raises one alarm at most. With those, 3,000 seeds raised none. Within those 600 ms only an echo or a backlog shows a stop.
Storm 52000175 then showed a twin of a replica, which looks like a new process that is too old, and cost every server its lease. So that sign counts only for a process that is already 300 ms too old when it is first heard.

**Tests.** `ScriptedWake.*`, which leaked up to 105.5% before; `HeadlessStoppedClock.*`. The simulator no longer leaves out stops whose reminders lack an echo.

**Cost.** Three more fields in a reminder, and in an outage 20 reminders a second from each collector to each server that has not pledged. Whoever has recorded old reminders can cost a server one lease for each spell recorded.

**Review.** 1,800 simulated wakes at random moments of an outage, with everybody in reach, found three more ways in. None of 1,800 leaks now.

| way in | worst second | fix | test |
| --- | --- | --- | --- |
| The server had started under 2 s before, and so ignored a backlog | 102.5% | That wait holds only for the other signs | `ScriptedWake.AHeadlessServerThatHasJustStartedLeaksNothing` |
| It was in its grace, where no backlog counted | 100.5%, and the ledger's limit | A backlog counts in any state | `StoppedClock.AServerInItsGraceLearnsFromTheBacklogOfAReplicaThatRestarted` |
| The replicas' clocks had stood still just before, which hid as much of its own stop | 101.04% | A reminder echoes the stamp that shows a stop best, fresh or not | `StoppedClock.ReplicasWhoseOwnClocksStoodStillJustBeforeTellItToo` |

A fourth was found by reading. A real server read its control socket before its reminders, so a collector that woke gave its peers proofs from pledges that had long run out.
Reminders are now delivered first, for one `poll(2)` with each read of that socket: `TransportTest.DeliversAServersRemindersBeforeMessagesThatCameEarlier`.

**Review.** A second one read the declined pledges, the collectors' spells and the choice of a stamp for reminders. It found nothing in those, but [a short stop could be forgotten](short-stop-forgotten.md).
