# A backlog that its traffic has left behind passes the cap (open)

**How it shows.** A group fills a strict cap of 10 Mbps through one server, whose link slows to half of that and then all but stops. The traffic moves to a second server, which gets the whole cap.
Seconds later the link recovers, and its queue empties. The fullest second held 110% and 112% of the cap in two runs.

**Cause.** A server [repays a backlog](../kernel-queues.md) by discarding later packets of the same cap after they have used their share. A server that gets no more packets has none to discard, and its share moves away with the traffic.

**Bound.** A server adds nothing to a queue that has stood still for 5 ms, or has held a datagram for 100 ms. So the excess is about a tenth of a second of that server's traffic, once.

**Options, none of them built.**

| option | what stands against it |
| --- | --- |
| Take the datagrams back | Linux has no call for that. They stay queued even if their socket is closed |
| Let no queue grow beyond 1% of a second | Behind a standing queue of 20 ms, that starves the cap |
| Keep spending the backlog's share while no packet comes | It would work while the server runs and has its lease, and is the one to try. The policer, the demand that it reports and `explain` all count real packets, and would need a kind of spending that is none of those |
