# Restarting a server without the wait

## The problem

A router may have no standby, and a restart of its attached server stopped all capped traffic for about 3.5 s. One second of that was the wait of every server that starts. The rest was clearing the maps, verifying the programs and loading the table. The target is 200 ms.

## What the wait is for

| the last process may have | after a handover |
| --- | --- |
| Vouched | Nothing changes: the new one still waits 1.3 s before it pledges, or until its own, later vouches end |
| Pledged | It hands nothing over until its pledges are over, and afterwards takes no more part in leases |
| Waived heartbeats | The same, for an echo's life. A late copy of a counted heartbeat and then of a waiver could otherwise make a replica forget the new process's heartbeats |
| Used its shares in the last second | No share has savings from before the lease under which it is held |
| Sent traffic that a slice or a pool is still paying for | The handover lists those debts, and the new process holds them as its own |
| Had a version that others count on | The new one asks for no early lease until it has that version. The wait had ensured this only by being as long as a table may lag |
| Stated a whole second of usage at its stop | A process that has run for under a second hands nothing over. Two restarts a second had put the record 5 s ahead of the clock, and a bill then lacked 187 kB, with a gap |
| Run on another machine | A handover is good for one second, in which no other process can have won a lease |

That puts the new process where the old one would be after giving up its lease, which the owners already handle. So no message has changed, and nothing rests on the farewell having arrived.

## The options

The first three were only reasoned about.

| option | verdict |
| --- | --- |
| Pass on the lease itself, with its slices, sessions and meters | No gap at all, but every field of the policer becomes a format between releases |
| Have the owner remember the debts from the farewell | A new owner would learn nothing of them from the new process |
| Wait for the longest debt | One slow flow of jumbo packets holds up all caps for up to 400 ms |
| A new lease, with the debts | Chosen |

The handover lies in shared memory and is removed as it is read, since a disk could bring it back after its successor has crashed. At first all servers wrote one. But a relay whose usage file would not open, and that was killed a second after such a start, then left no gap in the bill (`BadDisk.AServerThatIsKilledBefore*`). No replica had yet heard of its run, and attached servers proved to have the same fault. So a process takes a handover up only once its usage file has the mark of its run. Otherwise it waits the full second, in which it tells the others.

A successor that crashed before its first sample lost all its bytes, as its counters were marked readable only then. They now are from its start, and such a run is billed to its first second.

## Overlapping the two processes

A handover alone left 0.8 to 1.0 s at best, and over 2 s on a busy machine. So a new attached process does all that is slow while the old one still forwards. It cannot have the control port yet, so the old one passes the feed's messages both ways. Its witness and its lease client are then made anew, as they had read a disk that the old one was still writing.
I decided against leaving a caretaker behind at every stop, which would have made a plain stop and start as quick: a server that was stopped would have gone on forwarding.
systemd can send a restart its own signal, though, and waits only for the main process. So under systemd that is an idle parent, which ends at once. With 30,000 groups, those signals took a restart from 1,700 to 2,000 ms down to a takeover's time.

With 30,000 groups and 1.5 million members, on three cores that also ran the allocator and the traffic, the longest time without a packet of a full cap was:

| step | ms |
| --- | --- |
| The overlap as first written | 302, 390 |
| The devices are attached while the lease is being won, and an orderly stop spares its successor the search for unbilled usage | 204, 244; then 218, 343 |
| The ports are closed before the rest is freed. `io_destroy()` alone waited 60 to 120 ms for the kernel | 115, 157, 189 |

Sending the first two heartbeats at once, and not in their turns, then cut the wait for a lease from 20 to 50 ms to 5.
I had blamed the wait in `io_destroy()` on freeing the table. What is left is mostly passes over all 60,000 gates: three as the old process leaves, and five as the new one climbs its ladder. A profile had half of the new process's samples in the function that first reads each gate, so those passes now prefetch. In two pairs of runs on a very busy host, the median went from 420 to 400 ms and from 374 to 193, which is too noisy to name a gain. [The manual](../docs/performance.md#restarting-an-attached-server) has today's figures.

## All that can fail comes first

The old process used to be stopped before the new one read its key, bound its ports or attached: see
[failed-reload-stops-router](bugs/failed-reload-stops-router.md). Now `Attachment::prepare()` and `Predecessor::replace()` try each of
those first, and nothing after the stop is fatal but a port that somebody took in between. One loop attaches, at the start and later, so
a device that only makes a running server unready does the same to a new one.

Keeping the old process alive until the new one has attached was weighed, and dropped. It must let go of its ports, files and lease for the
new one to have them, and cannot load a second BPF program, so a way back would be a full start of the old program from a file that is gone.
