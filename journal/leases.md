# Leases: who renews them, and for how long

> **Partly superseded** by [the core](core.md), where it speaks of tokens. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

A dead server's share is stranded for one lease, so the lease should be short. A healthy server that loses its lease
drops to the even share, so it should be long. These are the choices between the two.

"The rig" is `tests/lease/fleet.h`: the lease code alone, on simulated clocks at both ends of the drift allowance.
Real processes ran on one 32-core Xeon that was busy with other work; its load average is given where it matters.

## The length

Each column is a build of b0f6b0d with another `kLeaseLength`. The heartbeat gaps and the echo life scale with it, and G
stays at 400 ms.

| L | 50 ms | 100 ms | 200 ms | 400 ms |
| --- | --- | --- | --- | --- |
| 4 servers to 90, the four dead: worst of 20 recoveries (1) | | 102 ms | 194 ms | 365 ms |
| 90 to 4, the 90 dead: worst of 11 (1) | | 491 ms | 583 ms | 759 ms |
| lease traffic of 96 servers, with headers (1) | | 2.05 MB/s | 1.03 MB/s | 0.53 MB/s |
| leases lost beside busy loops (2) | 0 | 0 | 0 | 0 |
| leases lost by overloaded servers (3) | 9,316 | 5,224 | 3,055 | 226 |

1. `tidegate sim run --jitter-ms 5` on 180 s of the cases `move-dead` and `gather-dead`.
2. At ee653ea: four idle servers and three allocators for each L, all on two cores with 32 busy loops, with 5 ms of
   jitter each way, for ten minutes.
3. `tidegate lab run` of 24 servers and 2 Gbps for 60 s, all of it on two cores, with the same jitter. That is more than
   the cores carry, so the lab calls these runs invalid. One run each, at load averages from 60 to 110.

400 ms stays. It is about the longest that meets the recovery targets of 450 and 850 ms. Halving it would gain 170 ms on a
rare event, double the lease traffic, and lose over ten times as many leases under overload. At 100 ms, leases alone would
fill the 2 MB/s allowed for all control traffic.

The busy loops were the wrong experiment: the scheduler runs a process that has slept ahead of them. Leases are lost when
the nodes themselves are the load. In the rig, over 100 phases each, no stall of a server up to 270 ms costs its lease, and none
of all replicas up to 290 ms; from 380 and 400 ms, every one does.

A peak run of 96 servers at a load average of 135 lost 660 leases in 20 s, most of them in the same tenths of a second. The
allocators were each one process among a hundred, and got 0.05 of a core. Their loops now run at a higher priority.

## The heartbeat rate

A fixed gap of 50 ms looks like seven tries for each lease. It is five, because the sixth echoes a stale stamp.

| | leases lost in 24 server-hours (4) | heartbeats and answers a second, 96 servers |
| --- | --- | --- |
| every 50 ms | 25 | 11,520 |
| every 50 ms, and every 20 ms when the lease runs low (091e65f) | 0 | 11,520 |
| every 100 ms, and the same (ee653ea) | 0 | 5,760 |

4. The rig, with 5% loss each way, a 50 ms round trip, and one replica of three dead. The message counts follow from the gaps.

The last is shipped. It gives up 50 ms of the stall that a lease survives.

## One heartbeat, one majority

At first a lease ran from the newest time that a majority had each counted *some* heartbeat, which loses fewer leases to packet loss.
Silence proofs hold under that rule, and the rig found nothing. But a server that reaches one replica after another stays leased
without ever having a majority in reach. In the whole-region simulator, 22 of 300 schedules had such a server above cap ÷ N, at up to
four times it. A majority must now count the same heartbeat (2ffb2cf), and none of those schedules does. The lossy run above
still lost no lease in 240 server-hours.

## Ownership by ballots

Raft's terms could name the owner, but the owner also needs silence reports and a time limit on its authority, and terms
give neither. One roll call every 20 ms carries all three, and needs no disk. Three details came from working through
the argument:

- Silences must share one span. A server can keep its lease while each replica in turn goes L without hearing it.
- A restarted replica has forgotten its promise. Staying out for one mandate's length is enough among three replicas, where
  the nominee itself refuses the old ballot throughout. Among five, the promises of one majority can lie a mandate apart, so it
  stays out for two.
- A nominee promises its own ballot only after a peer has. Otherwise a deposed leader's ballot would travel through the servers'
  heartbeats and unseat a sound owner.

## Leases that should not be won

The first version renewed whenever it could. The whole-region simulator showed that a lease can also do harm, by keeping a
server from being proved silent.

| what happened | rule | commit |
| --- | --- | --- |
| A server that reached only the owner, with a third replica dead, stayed counted for 1 s. The group got 77% of its cap | Stop renewing 300 ms after a majority last answered | 02ca771 |
| A server with a round trip of 250-300 ms won one 20 ms lease after another. A new owner could neither greet it nor write it off, and the region forwarded nothing for over 1.3 s | Count only answers within 150 ms | 02ca771 |
| That rule also ended sound leases of starved servers, which read their answers late | Apply it only until a lease has lasted for L | 850652e |
| A server with 60% loss won a stray lease about every second, and took its share from the others each time: 82% | After a lease of under 2 s, need four answers of five | 4ce5051 |
| Servers with 60% loss kept asking under a new owner, and neither greeted it nor fell silent. A group got nothing for 2.5 s | Without a lease and a greeting, need four answers of five after 100 ms | 89cb5e5 |
| A replica that was still starting answered heartbeats, so servers that reached only one other kept asking for 1 s. A group got nothing for 0.8 s | Only a serving replica's answers count | 97f7851 |

The third change took the overload run above from 807 lost leases to 137, in one pair of runs on a busy machine. The fourth at
first made a server wait 160 ms after a mere pause, which a unit test caught. A stall no longer counts against the path.

Stopping on any greeting that is late by 300 ms was considered for the fifth, and not tried: a busy new owner would
then cost every server its lease. The rule looks at loss on the server's own paths instead.

At first every change of roster brought a new ballot. In one schedule a removal came just after two other servers were drained, and the
owner sat out their grace with a group at 58% of its cap. Removals now wait for such a grace, for up to 2 s.

A new owner also costs thin caps 100 ms or more, so since 8bc4d22 the owner follows a change of roster. It gives way only if a leaver may still
send, a newcomer is past joining, or the default slices would pass 65% of a cap. That commit has other changes too, so there is no figure for this one alone.

## A majority with a replica that is behind

Four simulated schedules of about 100,000 had a server that reached two replicas of three, and stayed without a lease. The relay was not at fault. The
second replica was cut off from the leader, and so counted nothing: in two it had restarted and could not catch up, and in two it had missed the server's joining.

| option | verdict |
| --- | --- |
| Relay Raft's messages through the third replica | Mends one of the four. In the others the replica reached no peer that could help |
| Let an alone server pass unknown addresses while its configuration is current | Keeps the promise on changes, but leaves the server's groups at the alone rate. Shipped as well |
| **Let any running replica count heartbeats** | Shipped. Counting binds a replica only not to report that server silent |

Such a replica cannot say how current a server is, so the owner's roll calls carry that. It must still sit out its start wait, or it could give a
server a lease under an owner that has just been deposed. The first draft forgot this; a scripted history now checks it. It also believed any server that claimed
a newer roster, which a process left from an earlier region could have used to draw a name's answers to itself.

## What a new owner waits for

A new owner hands out nothing until each server has greeted it or been silent for L + G, and traffic at the token desk stops meanwhile. At 435a8a9, seeds 7,000,000 to about 7,008,000 had 89
misses of the floor, and an owner opened within a second of six of them for one of two reasons:

| cause | seeds | change |
| --- | --- | --- |
| Servers that were left with a minority asked in vain for 300 ms more, and the replicas that counted them delayed the proof by as much | 7001840, 7002314, 7005075, 7007051; also 1670 and 2560 | The server waives those heartbeats. In the rig, the proof follows the lease's end by under 75 ms, where it took 281 |
| A server that was cut from the new owner heard of it only with its next heartbeat, up to 100 ms later | 7000615; 7006080 is a slow greeter | Every replica announces the owner |

All of those pass now, though 7002314 and 7006080 only as their timing has changed. Over seeds 1 to 600, about 2,070 owners waited 10 ms at the median both before and after. Those that waited over 0.8 s fell from 21 to 7.

At ef1af98, 3 of 80 misses in about 11,300 seeds from 7,062,000 were still near a change of owner. In the two deepest, 7071703 and 7072700, about half of the servers were on bad paths or cut
off, the lead changed over a second later, and lossy servers took 160 to 215 ms to greet. Those are open.

Opening at the lease's end, and charging each silent server the even share through its grace, was not built. By arithmetic it would not have saved 1670, where half of the
servers were silent. The wait also covers the debts of tokens that a deposed owner gave to such a server, which no greeting reports, so most of it would have had to stay. [It was built later](bugs/owner-change-floor.md), for leases that outlast that.

## Can the test fail?

Each rule was taken out of 4b78080 in turn. The rig's random faults caught all of these:

| rule taken out | first failing seed | what broke |
| --- | --- | --- |
| the drift allowance | 1 | a lease spanned a silence proof |
| a lease runs from the heartbeat's sending | 1 | the same |
| silence counts only from a replica's start | 1 | the same |
| silence allows for the round trip | 3 | the same |
| an expired lease never resumes | 0 | it resumed |
| no vouch during a pledge; no pledge during a vouch | 0; 0 | vouched and headless at once |
| a vouch is timed from the echo; its answer from the heartbeat | 0; 0 | the same |
| a pledge is timed from the poll | 6 | the same |
| N − K pledges, not one fewer | 4 | the same |
| a starting server waits | 28 | the same |
| each process shifts its stamps | 38 | the same |

With every rule in place, seed 2551 still failed: with no network delay, a lease was won at the very instant of a proof. A reported
silence now ends a microsecond before the roll call (be70426), and 50,000 seeds passed.

## Replicas that are cut off from the leader

A server needs only a majority of running replicas, and one of them that reaches the owner. The others may have restarted, lost their disks or missed
its joining:

| the replica lacks | what stands in |
| --- | --- |
| a current configuration, to judge the server's by | The owner's roll calls carry the newest version that a majority holds, and any replica passes that on |
| the server in its roster | It takes the server's word, until it hears the owner again |
| the server's address | A server that gets no answers quotes the address that its own roster gives it |
