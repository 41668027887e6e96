# Restarts and uncapped traffic without a majority

## The problem

A server pledged only after its first lease. So a restart during an outage counted as a death, and K + 1 of them took the whole fleet to nothing. On 16 real servers with all
allocators killed, restarting eight left 0 bps of an 80 Mbps cap for the rest of the run (39e22d0). With more than K servers down, addresses in no group stopped too.

The rule had a reason. A pledge says "you may go on at my version". K + 1 servers that know of a cap cut, or of a larger roster, keep the rest from taking even shares of the old one.
A restarted server that pledged with a table from a stale peer would undo that, and with a larger roster it would break the strict cap.

## Showing that nothing was forgotten

| option | outcome |
| --- | --- |
| Pledge with any table | Undoes the cut. Taking the rule out fails `ACutDuringABriefReturnOfTheAllocatorsIsNotUndone` |
| Sync each version to disk, and trust that | Never by itself, as one old disk among the K + 1 undoes the cut. It was built later, to [forbid older tables](bugs/restart-under-policy-undoes-block.md), and counts [together with a lone replica](bugs/one-started-allocator-frees-no-pledge.md) |
| Ask N − K others for their pledges | Kept. It needs no disk, but covers only K restarts at a time, and none when K is 0 |
| Ask one replica and most witnesses | Kept. It covers any number of restarts, but needs a replica |
| Write the version only during an outage, and believe it only while a peer is still in that outage | Kept, for no replica and more than K restarts |

No rule covers everything. Suppose K + 1 servers alone hear of a cut, the allocators die, and those servers return on disks from before the cut. To everyone, that is the same as K + 1
servers and all allocators losing power together with no cut at all. One must be safe, so the other gets nothing, and is left to the operator's override.

The outage record narrows the trust in disks to one history: a copy made during an outage, restored after the allocators came back for a few servers only, while the rest stayed in that outage. That history has [since been closed](bugs/cut-undone-by-outage-record.md).
That too looks the same as a plain restart during one long outage, which is the case that had to work. A copy from normal service holds no record. One from an earlier outage finds no peer to bear it out.

**A wrong guess.** At first the peer's word came with the collectors' proofs (faff4e9), and a recovered server did not pass it on until it had a proof itself. By argument, a roll of one server a second then
ends with nobody left to give it. The word now travels in the requests, is taken from the first moment, and is passed on (ccda8a6). `ARollingRestartNeedNotWaitForEachServer` rolls at 100 ms.

The same run as above now holds 79.8 Mbps. With 30,000 groups and 1.5 million addresses, the eight were on even shares 1.46 to 1.53 s after their start, and the others were alone for 1.3 s. That is one run, at a load average of 15.

## One replica and most witnesses

A saved change is on every voter or known to half of the witnesses, so one voter and over half of the witnesses see a trace of each. The plain rule, "the server has their highest position", needed four additions:

| hole | mend |
| --- | --- |
| Servers know versions, and witnesses know log positions | Heartbeat answers pair the two. The replica names an index only for changes that it has not applied |
| The log's last entries are often barriers or lists of witnesses, which no server will ever hear of | Only entries with commands count |
| An operator's first try after the outage leaves a command in the last leader's log for good | A leader knows which of its own entries it made stable, and leaves out the others |
| A replica that was removed while cut off is no longer one of "every voter" | A server listens only to replicas that stay in its own list. It has seen the start of any removal, as that is a change too |

The simulator checks in every schedule that a server which passes unknown addresses on such a proof has every change acknowledged a second ago. It also remembers the newest version that K + 1 servers ever held
together, across their restarts. Neither check failed in 5,500 storms, or in 3,000 schedules of `RandomOutages`.

Shadow groups used to pass on a server that was alone, with no proof at all, so enforcing one did not bind that server. They now follow the rule for unknown addresses.

## A table from a peer

Seeds 7014489 and 9172551 had one cause. A server was behind, and its peers had no deltas to give, because a restart or a snapshot empties their logs. In 9172551 the replicas had all restarted after an import, and
three of five were then paused. Three servers loaded a snapshot from a1. The fourth was cut off from a1, and went on asking its peers for deltas.

| option | |
| --- | --- |
| Keep the snapshot's chunks and every delta since | Not built: it grows without bound, or needs a second copy of the replicas' catalog to compact it |
| Read the chunks out of the address table | Kept. It costs no memory |

The table holds a prefix as blocks or as entries of a dense page, not as it was written. A copy works because erasing a prefix erases the same blocks, provided that the copy has the same dense pages. The order
of a hash table is each server's own, so chunks carry an edition, and two peers' chunks are never mixed.

## The override

It must work with no allocator, and the health port is plain HTTP, so a bearer token would cross the network in the clear. Servers do not have the tokens either. They all have the cluster key, so the order is signed with that, over a
challenge that is good once. The override applies only without a lease, so one that is forgotten does no harm in normal service.
