# A backlog that its traffic has left behind passes the cap (open if its server stays cut off)

**How it showed.** A group fills a strict cap of 10 Mbps through one server, whose link slows to half of that and then all but stops. The traffic moves to a second server, which gets the whole cap.
Seconds later the link recovers, and its queue empties. The fullest second held 110% and 112% of the cap in two runs.

**Cause.** A server [repays a backlog](../kernel-queues.md) by discarding later packets of the same cap after they have used their share. A server that gets no more packets has none to discard, and its share moves away with the traffic.

**Bound.** A server adds nothing to a queue that has stood still for 5 ms, or has held a datagram for 100 ms. So the excess is about a tenth of a second of that server's traffic, once.

**A bound on the backlog was built** in `b7d2100d`, and reverted. While a queue was slow, each thread added no packet of a cap that had 0.7% of a second in it.

| case | without the bound | with it |
| --- | --- | --- |
| The case above: fullest second | 110.4%, 110.5% | at most 101% |
| The same with three threads, each of which has the bound to itself | 110.6% | 102.3% |
| One server carries a whole cap behind other traffic's queue of 7 ms: part of the cap that passes | | over 98% |
| The same, 12 ms | | about two thirds |
| The same, 20 ms | 96% | about 40% |

The first two rows are single runs of real processes. The others are calculated: the bound lets 8 ms of the cap wait at once.
A backlog is the rate times the delay, so any bound that keeps the 1% costs this much, whether a send buffer or `SIOCOUTQ` sets it. A lasting 40% harms a customer more than one second of 112%.

**The mend: a reserve.** Each report now carries two shares: what the server can no longer repay, and all that it could have waiting. The owner's ledger keeps the first unused, or the second while the server is silent.
The first is zero while the traffic stays, so a standing queue costs no more than before. The report that says the traffic has gone carries the reserve, so the share is never free in between.
A relay asks for twice its backlog, because its debt can fall due within half a second.

| case | before (one run) | after (two runs) |
| --- | --- | --- |
| The case above: fullest second | 110.7% | 100.0% |
| The same on the link that also carries the server's lease, with three threads | 106.5% | 100.0% |

I had argued that others would have to hold 5% back after every server's death. That was wrong: a relay's queue grows long only by being slow first, and a slow queue still carries a report.

By reading, a thread under half of its even share, which repaid nothing, could also pass a cap that others filled: by 1.6% among three servers. It now repays if the owner has called the cap busy.

**A change of owner.** A new owner never heard of a silent server's reserve. Owners now tell the other allocators of each, from level 2, and a shard's next owner begins with those (`session/reserve_notes`). A server's greeting takes their place.
The tests are `Reserves.ANewOwner*`, which was an expected failure, and `Reserves.SoDoesOneOnAnother*`. It costs no message while no queue is long. A new owner counts its 10 s anew.
At first a notice was repeated only with its cap's next plan. On real processes, killing and starting each allocator in turn then lost it: 107.5%. It is now repeated four times a second, and those steps hold.
Heartbeats would have reached every allocator without a new message, but have no room for thousands of caps.

**For longer than 10 s.** A silent server may be dead, and the others then owe 90% for good. They have the same messages if it is stalled. So no design covers a backlog of over 11%, and the case above has 10 to 12%.
A smaller one can be covered. After 10 s, the owner now goes on keeping the reserve, up to 8% of the cap for all such servers together, until the server is heard or removed: `Reserves.OfUpTo8Percent*`. In that story the others then hold 92.1%. With 9% they would have about one point left for every other loss.
On real processes, a queue of 75 packets that cut its server off for 14 s gave 105.3% before, and at most 101% in three runs after: `test_a_short_backlog_that_has_cut_*`.
To keep only what the server had seen waiting was tried first. Its reports wait in the same queue, so that was under half of the backlog, and took a longer one from 109.4% only to 105.5%.
The cost falls only on a server that was lost behind a queue of over 0.25% of a cap's second. Four tests had asked for the whole cap after those 10 s, and now ask for the floor, and for the whole cap once the server is removed.

**A restart of every allocator** forgot a lost server's reserve, which gave a second of 109%. Owners now tell the servers too, every 2 s. Those already pass such notes on to allocators that start, and go by them [in an outage](outage-forgets-a-backlog.md): `Reserves.OutlastTheirServerAndEveryAllocator`.
A record on the allocators' disks would have needed a new file, and done nothing for an outage.

**What is left.** `Reserves.KnownIssueOfOver9Percent*` has the first of these:

- A backlog of over about 9% passes the cap by the rest, if its server stays silent for over 10 s. A relay can have 12%. To bound it at 8% would cost every queue of 80 to 100 ms its traffic, and does nothing for several servers or a router.
- A process that has restarted knows nothing of the old one's packets, so their reserve ends after 10 s.
- No reserve covers what a server never reported, or what no allocator could pass on before all were lost.

## The 8% that stay unused

0.5.0 gave a lost server's reserve back after 10 s, so the 8% are a loss against it. They cannot be had back under a strict cap.

Take a server that falls silent with B of a second's cap in its queue. It is dead in one history. In the other its link has stalled, and recovers in any later second. All other nodes have the same messages in both until then, so they send the same, and that must be at most 101% - B.
Linux sets no limit to how long a shaper holds a packet, so no timeout ends this. Nor can the owner go by a smaller B than the most that the server could have queued, as the try above showed. The loss stays within the floor, and ends when the server is heard or removed.

A second model read this argument and found it sound. It forces only B less one point, so the last point of the 8% is kept for the other uses of the 1%, and not by this proof.

## Options that were not built

| option | what stands against it |
| --- | --- |
| Take the datagrams back | Linux has no call for that. They stay queued even if their socket is closed |
| Hold packets in the server while the neighbour is unresolved | A queue that stops outright already gets only 5 ms of traffic. The excess needs one that is slow first |
| Always reserve the backlog, and discard nothing | The owner's cut comes a round trip late, and not at all in an outage. With both, a standing queue would cost three times its length |
| Keep spending the backlog's share while no packet comes | It fails if the stall also ends the server's lease, as it will where control traffic shares the link. It would take a fifth of the cap for as long as the queue stands. The policer and `explain` count only real packets |
| Send with `MSG_ZEROCOPY` while the queue is slow, and clear the VXLAN flags of what it holds once it stalls, so that the next hop drops them | Linux copies anyway on a device without scatter-gather and checksum offload. A queue that is slow and never stalls would still pass the cap. Each buffer must outlive the card's use of it, or other memory would be sent |
