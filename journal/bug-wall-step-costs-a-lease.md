# wall-step-costs-a-lease: a wall clock that was only set stopped a server's traffic

**How it showed.** With 20 ms of injected delay each way, each step of +1 s made a server with one thread give up its lease: nothing left it for 300 ms. It came with [the look at the wall clock](bug-cut-off-wake-leaks.md).

**Cause.** The server waited for the replicas' answer inside a send, on its control thread. So it sent no heartbeat and delivered no delayed message, and gave up after 150 ms. It also asked only once.
In an outage it revoked at once, and dropped all traffic until its next proof.

**Fix.** While the jump is unexplained, the server leaves packets in their socket and its loop goes on. It asks every 20 ms. In an outage it holds packets in the same way until its even share is proved anew, for 150 ms at most.

**Tests.** `PausedMachine.KeepsItsLeaseOnALongPathWhenOnlyItsWallClockIsSet`; the three `*StoppedClock.AWallClockThatWasOnlySet*`.

**Cost.** The hold is still a hole in that second. On paths with a round trip of 40 ms, on a busy machine, a step on every server left two small pooled caps at 82 and 89% for one second; on loopback the worst was 97.8%.
To send during the hold would pass a strict cap by as much after a real stop, which is worse. A server with one thread may drop the batch in hand. A data plane that embeds the library still drops what it admits during that round trip.
