# A backlog that its traffic has left behind passes the cap (open)

**How it shows.** A group fills a strict cap of 10 Mbps through one server, whose link slows to half of that and then all but stops. The traffic moves to a second server, which gets the whole cap.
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

**Why it cannot be ended for free.** Behind a queue of 50 ms, a server that carries a whole cap must keep 5% of a second there. If the link then stalls and cuts the server off, no other node can learn whether that backlog exists, or when it will leave.
To keep the cap they must hold 5% back for as long as the server is silent, after every server's death. Otherwise the server must never have 1% waiting, which is the bound that was reverted. An attached server is in the same place: its surcharge needs packets to fall on.

**Options that were not built.**

| option | what stands against it |
| --- | --- |
| Take the datagrams back | Linux has no call for that. They stay queued even if their socket is closed |
| Hold packets in the server while the neighbour is unresolved | A queue that stops outright already gets only 5 ms of traffic. The excess needs one that is slow first |
| Keep spending the backlog's share while no packet comes | It fails if the stall also ends the server's lease, as it will where control traffic shares the link. It would take a fifth of the cap for as long as the queue stands. The policer and `explain` count only real packets |
| Send with `MSG_ZEROCOPY` while the queue is slow, and clear the VXLAN flags of what it holds once it stalls, so that the next hop drops them | Linux copies anyway on a device without scatter-gather and checksum offload. A queue that is slow and never stalls would still pass the cap. Each buffer must outlive the card's use of it, or other memory would be sent |
