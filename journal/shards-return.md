# Shards that return, and a new owner on a lossy path

## The problem

[On separate machines](shards-on-separate-machines.md#what-is-left), an allocator that had lost its shards got none back for 20 to 30 s.
The simulator shows it with 96 caps of 2 to 20 Mbps on 24 servers, three quarters of them full. After a pause of 0.4 s, the shards came back only when the traffic ended, 12.7 s later.

An offer waited for 4 s, and then for a moment in which no pool owed over 30 ms, since the next owner must wait that debt out. But a full pool of random packets may burst for 50 ms, and does so again after each lull.
Paying back 2% of its rate never got it far.

By the code there was a second obstacle. One server out of touch with either allocator, for a moment, started both the heir's probation and the notice anew.

## Options

| option | verdict |
| --- | --- |
| Hand each pool's last second to the heir | No gap at all, but a new message of any size, and a proof that no owner came between. Not built |
| Move at once if the owner is overloaded | It needs a threshold, and leaves other regions uneven. Not built |
| Let each shard go at a moment of its own | With hundreds of full caps in a shard, that never comes either. It was the last resort, and is deleted |
| **Pools under notice queue in place of bursting, and the notice ends after 6 s whatever they owe** | Chosen |

Under notice, a pool's burst is at most 20 ms, and its queue grows by what the burst loses. The offer is made as soon as the debts are short, so an idle region needs no notice.
The strict cap is not involved: the new owner still waits out every debt that a greeting names.

Only the heir's paths matter for the gap. It takes an offer at a moment in which it is close to all servers, and a brief straggler no longer calls the offer off.

On four seeds of that scene, with a notice of at most 4 s, the shards were back 2.8 to 3.6 s after the pause for seven of eight offers, and 6.8 s for one. The emptiest second had 91.4 to 93.4%, and 92.5% before.
An allocator that falls again within ten minutes still waits 8 s, and then 32.

### What that broke

| seed of `storms` | cause | mend |
| --- | --- | --- |
| 98, a second of 85% | An allocator that was being removed took the offers that its last presence had invited, and gave the shards back, 14 times | It refuses them |
| 944, 88.6% | One owner's two ballots moved 180 ms apart, and a flow paid a cap in each | An owner's ballots wait for each other |
| 1404, 86.6% | A notice of 4 s ended while a pool still owed 95 ms for huge trains that had stopped 2 s before | 6 s, in which a hole of 240 ms is worked off |
| `zones` 256, 88.4% | The roster had just changed, and two servers refused the heir's invitations for the 100 ms until they had it | The heir takes no offer while a server lacks its roster |

Neither 944 nor 1404 is ruled out. No shard [moves twice in a second](bugs/owner-change-floor.md#shards-that-move-with-no-fault) any more, but two owners can still hand over within one, and huge trains can stop just before any notice ends. Only handing the pool's log to the heir would close the gap.

## A server on a lossy path

A new owner lends nothing until each server has greeted it. That takes four messages in a row: the notice, a knock, an invitation and the greeting. After one loss it took six, as a knock was repeated for only one shard at a time.
On a slow and lossy path, even four without a loss cost the floor. So repeating them faster could not be enough.

The owner already knows how to [open without a server](early-opening.md) that holds at most its even share, and whose tokens are paid for. It had that only from the end of the server's short lease.
Now a server whose heartbeats have lately been lost or slow says so in its knocks, and repeats those for all shards. Such a path gets no slices, so it nearly always can.

This is safe because the knock is made under a ballot that an allocator has called in office. The server's session with the earlier owner is over, and no later lease can bring it back. So until it greets, nobody can give it more.
A replayed knock therefore still tells the truth. A server with a large slice is waited for as before.

The owner of a full cap of 10 Mbps on 15 servers stops, and a sixteenth server has the path below. These are the milliseconds of the cap that the whole run lost, about 30 of them whatever the path. Median (worst) of 40 seeds, simulated:

| that path, each way | before | after |
| --- | --- | --- |
| 30% loss | 50 (119) | 40 (74) |
| 12 to 32 ms, 20% loss | 127 (327) | 79 (107) |
| 12 to 55 ms, 30% loss | 184 (315) | 102 (148) |

The two changes were not measured apart. What is left is the notice's way out and the knock's way back, so the last path can still cost a floor.
