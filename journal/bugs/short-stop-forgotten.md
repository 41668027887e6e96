# short-stop-forgotten: a few lost answers hid a stop of the clock for good

**How it showed.** A review stopped a server with its clock for 190 ms behind a partition, and dropped the answers to its first heartbeat after the wake. In 10 of 10 tries the server never learned of the stop, even where its wall clock had seen it.
Its short lease had by then ended for the owner, who may give that part of its slice to others.

**Cause.** After a stop of under 300 ms, a heartbeat still counts as fresh. A replica calls it late in one answer, and measures from it afterwards. Its next reminder showed no stop, and so explained the wall clock's jump.

**Fix.** The server compares the stamps of a replica's answers with its own clock, so any later answer shows the stop. A reminder that it asked for now carries a stamp, and is judged in the same way.
A leap of a replica's stamps, after its own stop, does not count.

**Tests.** `StoppedClockWithLostAnswers.*` and `StoppedClock.AReplicasOwnStopCostsNoServerItsLease`. One fails for each of the three parts that is taken out.

**Cost.** Two more fields are set in the answer to a request for a reminder. No format changed.

**What is left.** Without a wall clock that saw the stop, the server sends until the first answer reaches it, which is [the cut-off wake](cut-off-wake-leaks.md).
With 30 to 110 ms of answers lost, the worst simulated second was 107.9% of a strict cap before the fix, and 107.6% after it.

**Review.** A second one went through what else can hide a stop from a replica's stamps: answers out of order, a leap, a stop of over ten minutes, and a replica that restarts. The last was a hole.
Replicas that started just as the server woke had seen no stop, said so, and explained its wall clock's jump. It then used its old lease for 240 ms more. Only a process that had answered before the jump counts now:
`StoppedClock.ReplicasThatStartedAsItWokeDoNotExplainItsWallClock`. The price is a lease, if a wall clock is set while the majority needs a replica that has not yet answered.
The case that was left is [closed](cut-off-wake-leaks.md#peers-on-the-same-side) if a peer that is cut off too can reach the server.
