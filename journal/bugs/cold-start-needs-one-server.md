# A cold start that needed one particular server

## How it showed

Seven servers of eight were stopped, the last 2 s later, and then the allocators. Two allocators and the first seven servers started again on intact disks, and forwarded nothing.

## Cause

The list of witnesses follows the servers that answer, within a second. It had followed the shutdown down to the last server.

## Fix

A server that stops in order tells every replica, and stays on the list for ten minutes. A replica that waits now also names the witnesses that it has not heard from.

`PowerCut.AFleetThatStopsOneServerAtATimeStartsWithoutTheLast`, `ServersThatStayStoppedCeaseToBeWitnesses` and `AReplicaNamesTheWitnessesThatItWaitsFor` test it.

## Cost

If over half of the servers are stopped without being drained, then for ten minutes changes need every replica, as they do when no server runs.

The notice is one datagram to each replica, and is kept in memory. If it is lost, or the leader has restarted since, the stop counts as a crash, [which is still open](cold-start-after-crashes.md).

**Review.** The first reproduction passes, and the test fails without the fix. The fix had caused a bug: a server counted as stopped in order for ten minutes even if it had started again. So after a rolling restart, servers that crashed stayed on the list,
and the loss of one replica then stopped changes. The leader now forgets the notice when it hears the next process (`PowerCut.ServersThatCrashAfterARollingRestartCeaseToBeWitnesses`). Followers do not hear that, so a change of leader within the ten minutes brings the notice back.
