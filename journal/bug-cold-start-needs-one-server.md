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

## What no list can give

Servers that *crash* are still dropped at once, so a cold start needs three quarters of those that outlived them by a second or more. That is the price of saving changes with one replica down and few servers left:
if a1, a2 and s7 may acknowledge a change, then a0, s0 to s6 and an a1 on an old disk cannot rule one out. A floor of half the roster would give up the first, and still need all four of the four.
The notice is one datagram to each replica, and is kept in memory. If it is lost, or the leader has restarted since, the stop counts as a crash.
