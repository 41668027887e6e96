# pause-reads-as-a-flood

Four groups sent 56 Mbps through one real server, which was stopped with `SIGSTOP`. The figures are those of a group that sent 8 Mbps under a cap of 10.

| pause | `over_cap` before | offered peak before | after |
| --- | --- | --- | --- |
| 5 s, from 0.1 s into a second | 4.1 of 5.0 MB | 42.9 Mbps | none, and 8.0 Mbps |
| 7.3 s, from 0.9 | 6.3 of 7.3 MB | 60.5 Mbps | none, and 8.0 Mbps |
| 1.2 s, from 0.7 | 48 kB of 1.2 MB | 10.4 Mbps | none, and 8.0 Mbps |

## Causes

- Only the packets that the server read were given back to the stall. The socket's overflow stayed in the second in which the reader noticed it, which could be just before or just after the sample taken on waking.
- Bytes moved only backwards. A sample taken 1.9 s after the last one holds bytes of the next second too.
- A stall was guessed from averaged seconds or the lease state `grace`. A pause of 1.2 s can show neither, and an outage of the allocators shows `grace` without any pause.
- A window that began or ended inside the stall saw only part of it, and the status page saw 10 s of it.

## Design

The control loop now records whether it was overdue as a second ended. `telemetry/explain/backlog` levels all kinds of arrived bytes over those seconds and the ones that hold the backlog, and servers widen each question to whole stalls.
Levelling alone fixed the first two rows above; the recorded flag is for pauses that span only one second's end.
A second pass levels against the other servers' traffic. Otherwise a loss from before routers moved the traffic would be added to seconds in which another server carried all of it.

Kernel timestamps were considered and not built: dropped packets have none, and those were 89% or more of the loss in the two long pauses.
The price of levelling is that a real burst during a stall is hidden. The answer names the server as stalled when seconds are averaged.

## A shadow group's forwarded peak of 18,400 Pbps

Moving a shadow group's would-be drops subtracted them from its forwarded bytes. The two are counted at different moments, so the drops can be the larger. That did not recur in five real pauses, and a unit test builds the case.
Forwarded bytes now never move, which also ends a paused server being shown as forwarding its backlog while paused. Every move goes through one function that takes no more than there is.

The summary chose "dropped" or "would have dropped" by the main cause, and applied it to the sum. The two kinds now have separate sentences, rows, episodes and JSON objects. `dropped` remains their sum, so that programs keep working.

## Wrong checksums as a full socket

A socket's drop counter includes datagrams with a wrong checksum: 500 of them told a customer who lost nothing that 9% was dropped. `OverflowWatch` counts a drop as an overflow only as far as the namespace's `RcvbufErrors` and `MemErrors` rose too.
It runs on the control thread, so the packet path loses a system call for each large batch. It errs only while another UDP socket of the namespace overflows as well, or if `/proc` is hidden, and then towards the old answer.

Two options were rejected because they can hide a real loss. Subtracting `InCsumErrors` would count errors that belong to no data socket. Judging by how full the socket is would miss drops for lack of kernel memory.

## Unsent bytes below a full cap

`not_sent` and `too_big` were not limited by the cap's room: 9.97 Mbps forwarded and 8.2 more "below" a cap of 10. Both now are. `too_big` keeps its cause beyond the room, because a larger cap would not help.

## Tests

`PausedServer*` and `AttributeTest.Unsent*` in `telemetry_test` (57 cases fail with the old code), `OverflowWatchTest` in `daemon_test`, and `AnswersTest.AShadowGroups*` and `Blame.APausedServers*` in `monitor_test`.
