# wall-step-costs-a-lease: a wall clock that was only set stopped a server's traffic

No lease is lost any more, and caps of 10 Mbps or more keep their floor. The hole of one round trip is open: `PausedMachine.KnownIssue*` and `PausedLibrary.KnownIssue*` show it.

**How it showed.** With 20 ms of injected delay each way, each step of +1 s made a server with one thread give up its lease: nothing left it for 300 ms. It came with [the look at the wall clock](cut-off-wake-leaks.md).

**Cause.** The server waited for the replicas' answer inside a send, on its control thread. So it sent no heartbeat and delivered no delayed message, and gave up after 150 ms. It also asked only once.
In an outage it revoked at once, and dropped all traffic until its next proof.

**Fix.** While the jump is unexplained, the server leaves packets in their socket and its loop goes on. It asks every 20 ms. In an outage it holds packets in the same way until its even share is proved anew, for 150 ms at most.

**Tests.** `PausedMachine.KeepsItsLeaseOnALongPathWhenOnlyItsWallClockIsSet`; the three `*StoppedClock.AWallClockThatWasOnlySet*`.

**Cost.** The hold is still a hole in that second. On paths with a round trip of 40 ms, on a busy machine, a step on every server left two small pooled caps at 82 and 89% for one second; on loopback the worst was 97.8%.
To send during the hold would pass a strict cap by as much after a real stop, which is worse. A server with one thread may drop the batch in hand. A data plane that embeds the library still drops what it admits during that round trip.

**Review.** Later runs on 40 ms paths had seconds of 89% with one thread and 80 to 88% with two, and lost one packet that had no cap.
The hold itself cannot go. Until an answer comes, a step looks exactly like a pause that ended behind a partition, and a server that sent for those 40 ms would pass a strict cap by up to 4%.

That argument accounts for 4 points of the second. The simulator now plays such steps, and showed where the rest went. These are its worst seconds on 40 ms paths, with four workers:

| cause | before | after | fix | test |
| --- | --- | --- | --- | --- |
| The control thread went on spending tokens and slices on verdicts that no worker took. They expired, and took their whole batch with them | 86.4% | 94.9% | It decides nothing while in doubt, as with one thread | `WallStep.CostsNoSecondItsFloor` |
| In an outage, a worker still had packets in hand when the even share came back. Its cut had no date yet, so the raise was put off for a whole second | 43% of cap ÷ N | 89.2% | The raise is brought forward once the cut has a date | `AllowanceStory.AShareThatReturnsBeforeAFlightLands*` |
| A collector that had stepped too waited up to 50 ms for its next poll | 89.2% | over 90% | It polls at once | `WallStep.CostsAnEvenShareOnlyTheTimeToProveItAnew` |

A headless server also failed `/readyz` until its new proof came, and a time daemon may step a whole fleet at once. It now keeps its answer while in doubt: `WallStep.AHeadlessServerStaysReady*`.

**What is left.** With a round trip of 48 ms, caps of 10 and 40 Mbps had 93% or more, and one of 2 Mbps fell from 92.6% to 89.8%. The library drops what it admits during a round trip of over 2 ms: a longer wait would stop a polling thread for up to 150 ms.

A cap that lives on its pool loses more, since its packets then wait a second round trip for their tokens. With jumbo packets on 40 ms paths, the independent check's `walls` plan had seconds of 80 to 84% in three runs, with holes of 110 to 130 ms in the one that was traced. The simulator gives 88%: `FloorKnownIssue.AWallStepUnderAPooledCapOnALongPath`.

The review also found that a replica could [explain a jump that was a real stop](short-stop-forgotten.md).
