# owner-change-floor: needless takeovers, and a new owner's long wait

## A takeover on a moment's lead

**How it showed.** Seconds after the owner was cut from one replica, while a server was lossy, the owner changed, and a cap got as little as 62%.

**Cause.** That replica took the office to be vacant, and canvassed without a challenger's restraint. The others supported it in the first instant in which noisy grades favoured it.

**Fix.** A replica that still hears the owner applies the challenger's rules itself. Unless the candidate is twice as well placed, its lead must have lasted 800 ms, and no server may be hard to reach.

**Tests.** The two `Succession.AReplicaThatIsCutFromTheOwner*`.

## Waiting for a slow server

**How it showed.** The owner died as two servers' paths went bad. Their leases limped on for half a second, and the new owner waited for those and the grace, with the pools shut.

**Fix.** Two parts, measured on 400 seeds of `ScriptedNewOwner.DoesNotWaitOutTheGraceOfServersWhosePathsFailedWithTheOldOwner`:

| | seeds under the floor | worst second |
| --- | --- | --- |
| before | 60 | 64.9% |
| The owner opens once the lease is proved over and it has been in office for 800 ms, and withholds that server's grace of every cap | 1 | 88.1% |
| A waiver dates the lease from the sending of its last heartbeat, not from the answer, so the proof comes a round trip sooner | 0 | |

The 800 ms cover an earlier owner's tokens: 300 ms of its mandate, and 400 ms of debt. The grace is charged by the number of active servers, not by the roster's size: a server that has not heard of newcomers has a larger even share. `LateSilence.*` tests the charge.

**Cost.** None. An owner and a server that die together still stop the pools for 800 ms, which is within the floor's 2 s.

**Review.** The test of a moment's lead fails without the fix. In about 480 simulated stories, the owner failed and two or three servers followed within 0.7 s. No cap or ledger was passed. Six missed the floor, at 84 to 90%, all with the owner cut from four servers on paths of 20 ms or more.

A second review read the charge against each way that a cap's account is opened, and found no gap. In 600 more stories the owner died, paused or stopped as the paths of up to a third of 3 to 12 servers failed, with trains on those servers, and half with the random planner.
No second held over 100.2%, and the ledger's check never failed.

## A challenge on a long path (open)

**Found by** the simulator: `storms` 14000274 on `e1862f2`.

**How it showed.** Every replica's paths grew by 6 ms each way and lost 1%, and the owner's grew by 8 ms more. A nearer replica took over 1.5 s later. A cap of 10 Mbps that lived on its pool had a second of 89.6%.

**Cause.** On such a path tokens already cost a pooled cap some points. The change of owner, which stops the pool for about 70 ms, falls into the first second in which the floor is owed again.

**How often.** In 60 stories of that traffic and those faults, 44 missed the floor, down to 84%, and all in that second. Without the loss, 23 did, down to 89%. With only the owner's 8 ms, none had under 95%.

**Test.** `FloorKnownIssue.AChallengeOnALongPath`. No fix was tried. An earlier challenge would follow noisy grades, and a later one would leave its pause in a later second.

## An owner that the leader cannot hear

**Found by** the simulator: `storms` 1277 on `c730922b`, where a small cap had a second of 73%.

**Cause.** A leader sends no entries to a follower that it does not hear. That follower still heard heartbeats, so it never sought a detour. It fell behind, and after a second it had to give up its shards. Their new owner then waited 250 ms for the greeting of a server whose path lost 30%.

**Fix.** A follower whose answers have brought it no entries for 300 ms sends them through its peers too, as one without a leader does. It then keeps up, and keeps its shards. `DetourTest.AFollowerThatTheLeaderCannotHearKeepsUp` fails without that.

Such a server's knock [now stands in for its greeting](../shards-return.md#a-server-on-a-lossy-path), unless it holds a large slice.
