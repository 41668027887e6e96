# wall-step-costs-a-lease: a wall clock that was only set stopped a server's traffic

No lease is lost any more. The hole of one round trip is open: `PausedMachine.KnownIssue*` and `PausedLibrary.KnownIssue*` show it.

**How it showed.** With 20 ms of injected delay each way, each step of +1 s made a server with one thread give up its lease: nothing left it for 300 ms. It came with [the look at the wall clock](bug-cut-off-wake-leaks.md).

**Cause.** The server waited for the replicas' answer inside a send, on its control thread. So it sent no heartbeat and delivered no delayed message, and gave up after 150 ms. It also asked only once.
In an outage it revoked at once, and dropped all traffic until its next proof.

**Fix.** While the jump is unexplained, the server leaves packets in their socket and its loop goes on. It asks every 20 ms. In an outage it holds packets in the same way until its even share is proved anew, for 150 ms at most.

**Tests.** `PausedMachine.KeepsItsLeaseOnALongPathWhenOnlyItsWallClockIsSet`; the three `*StoppedClock.AWallClockThatWasOnlySet*`.

**Cost.** The hold is still a hole in that second. On paths with a round trip of 40 ms, on a busy machine, a step on every server left two small pooled caps at 82 and 89% for one second; on loopback the worst was 97.8%.
To send during the hold would pass a strict cap by as much after a real stop, which is worse. A server with one thread may drop the batch in hand. A data plane that embeds the library still drops what it admits during that round trip.

**Review.** Later runs on 40 ms paths had seconds of 89% with one thread and 80 to 88% with two, and lost one packet that had no cap.
The hold itself cannot go. Until an answer comes, a step looks exactly like a pause that ended behind a partition, and a server that sent for those 40 ms would pass a strict cap by up to 4%.

That argument accounts for 4 points of the second, and not for the other 7 to 16. Tokens that expire during the hold are the likely cause, which was not traced. Asking for them again as the doubt ends was not built.
Nor was a longer wait in the library: it would stop a polling thread for up to 150 ms.

With four threads, a flooded cap's longest hole after a step was about 90 to 170 ms, against 42 to 52 ms with one. Having a worker wake the control thread did not shorten it, and was undone:
traffic with no cap has a hole of 40 or 41 ms either way, so the longer ones come after the hold, from the cap.

The review also found that a replica could [explain a jump that was a real stop](bug-short-stop-forgotten.md).
