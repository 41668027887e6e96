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

## A challenge on a long path

**Found by** the simulator: `storms` 14000274 on `e1862f2`.

**How it showed.** Every replica's paths grew by 6 ms each way and lost 1%, and the owner's grew by 8 ms more. A nearer replica took over 1.5 s later. A cap of 10 Mbps that lived on its pool had a second of 89.6%.

**Cause.** On such a path tokens already cost a pooled cap some points. The change of owner, which stops the pool for about 70 ms, falls into the first second in which the floor is owed again.

**How often.** In 60 stories of that traffic and those faults, 44 missed the floor, down to 84%, and all in that second. Without the loss, 23 did, down to 89%. With only the owner's 8 ms, none had under 95%.

**Fix.** A server's grade counts the distance of a quick owner only if some replica is within 10 ms, which is the bar for moving shards to even out the load too. These are the emptiest seconds of 24 such stories, in %:

| round trips of the owner and the others, ms | with the takeover | without |
| --- | --- | --- |
| 28 and 12 | 85.8 to 90.2 | 94.4 to 95.7 |
| 40 and 12 | 80.3 to 88.3, and once 96.3 | 91.2 to 94.1 |
| 44 and 20 | 73.6 to 85.4 | 91.2 to 93.4 |

**Test.** `AChallengeOnALongPath.IsNotMadeWhileTheOwnerIsQuick`, which was the expected failure.

**Cost.** Tokens go on taking up to 50 ms where another replica could serve them in 11.

**Still open.** A replica that is 6 to 10 ms away does take over, and 8 of 24 stories then have a second of 86 to 90%: `FloorKnownIssue.AChallengeByAReplicaThatIsOnlyJustClose`.

## Shards that move with no fault

**Two moves in a second.** When replicas join or return one after another, a shard could go to the first and on to the next at once. An heir now keeps a shard whose pools are in use for a second and the longest debt. `Shards.WhosePoolsAreInUseAreNotHandedOnWithinASecond` fails without that. Shards even out that much later.

**Still open.** A move stops a pool for as long as it is in debt. After a replica's pause of 0.5 s, with paths of 2 to 8 ms, single full caps kept 96% or more as the shards returned, in 40 stories. With each flow between two full caps, 15 of 40 missed, down to 78%.
Those pools owe 30 to 70 ms throughout their notice, and the other cap still repeats the hole of the pause each second. One draw of `storms` 5000113 had such a hole beside the move from a replica that is being removed (86%). The test is `FloorKnownIssue.ShardsThatReturnUnderFlowsBetweenFullCaps`.

| tried, for pools under notice | misses of 40; the worst, % |
| --- | --- |
| No catching up after a hole | 15; 78 |
| That, and no ask goes first | 14; 82 |
| No token while the debt is over 26 ms | 12; 69 |

**Three fixed seeds missed for this at `4cbc3535`.** [Shards in use now mostly stay](../moving-shards.md), and that scene is an ordinary test. Each seed had a planned move in its second.

| seed | second | what the move cost |
| --- | --- | --- |
| `RandomJumboPacketsOnASmallCap` 12 | 89.3% | About 100 ms. The move came 6.1 s after the repair, so probably as the notice ran out |
| `storms` 552 | 89.8% | 85 ms, of which about 37 were handshakes, beside trains that are nearly huge |
| `storms` 2496 | 88.6% | Not read. Its packets are jumbo, and it passed when its moves came at other moments |

`751dc16b` let the debt that may move rise from 30 to 60 ms during the notice. Those three passed, but `storms` 271 then had 86.9% at a move, and 64 new redraws of the
first had no miss with or without it. So it only redrew the schedules, and was undone. In 128 storms, moves are as many and as quick as at `c80b8e6f`.
Not tried: greeting the heir before the move, so that only the debt is left to wait for; and counting misses on new seeds in both builds, to see whether they have become more common.

## An owner that the leader cannot hear

**Found by** the simulator: `storms` 1277 on `c730922b`, where a small cap had a second of 73%.

**Cause.** A leader sends no entries to a follower that it does not hear. That follower still heard heartbeats, so it never sought a detour. It fell behind, and after a second it had to give up its shards. Their new owner then waited 250 ms for the greeting of a server whose path lost 30%.

**Fix.** A follower whose answers have brought it no entries for 300 ms sends them through its peers too, as one without a leader does. It then keeps up, and keeps its shards. `DetourTest.AFollowerThatTheLeaderCannotHearKeepsUp` fails without that.

Such a server's knock [now stands in for its greeting](../shards-return.md#a-server-on-a-lossy-path), unless it holds a large slice.
