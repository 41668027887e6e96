# Every group's rates, and a log of events

The overview named 20 caps, and `explain` took eight minutes for 30,000 groups. Nothing told a program that a cap had filled. [The manual](../docs/events.md) has what was built, and [performance](../docs/performance.md#rates-and-events) its figures.
One design of each part was built. The others were judged on paper, except where a figure is given.

## Where rates come from

| option | verdict |
| --- | --- |
| The owner's demand estimates | They exist only for caps that ask for slices, know nothing of drops, and would be read on the slice threads |
| Servers push every second to every replica | It costs a whole sweep for each replica and second, whether or not anybody looks |
| **A replica sweeps one recorded second when asked** | Servers already keep each second on disk for `explain`, so nothing new is counted or stored |

A recorded second never changes. So a cursor is that second, a sort and an offset, and another replica can rebuild the same list. Paging by the last value would have needed no fixed second, but skips and repeats groups whose rates cross it.
The rebuilt list differs if a server has died since, so the cursor also has a digest of the figures, and a mismatch is a 410.

A sweep goes in rounds of at most 131,000 lines, because its messages are sealed on the threads that keep leases. Sums below the slowest server's key shrink to 64 bytes at once.

## Where events are kept

| option | why not |
| --- | --- |
| Each replica notes what it sees | Replicas hear different servers and see different seconds, so no cursor means the same on two |
| Each replica derives them from the servers' seconds | The same, as soon as a server is down. It also gives no order against changes, and nothing on nodes |
| The leader keeps them in its telemetry file, and the others copy | An event that was read and not yet copied dies with the leader. Mending that means writing a second consensus |
| Ordinary commands, in the record of changes | Each would take a version, which every server must fetch and confirm, and would push idempotency keys out of that record |
| **Commands that take no version, and a log of their own in the replicated state** | Chosen. Its price: conditions [wait for a majority](bugs/no-events-without-a-majority.md), and a snapshot grows by up to 20 MB |

The replicated state also holds the conditions that are open. The leader reports only the difference between those and what it sees, so a new leader needs no handover, and a lost report is simply made again.
A report names the count of observations that it builds on, so a deposed leader's late one is ignored.

A position is a version and a step, not a count. Replicas that upgrade from different snapshots replay different numbers of old changes, so counts would disagree, and a recovery from old disks would give one count to two events.

## Finding full caps

Servers label their drops, but only the sum over all of them shows whether a cap had room. Sweeping everything each second would do, at the cost of a permanent reader. The leader instead asks first for the keys with drops or marks, and then for only those lines.
With 100 of 30,000 groups dropping on 96 servers, the whole sweep took the leader 82 ms and 1.3 MB, and this one 1 ms and 40 kB.
That missed [a cap which only delays packets](bugs/delaying-cap-is-not-full.md), so the first pass now also names those that may be at their rate.

## Flapping

Ending a condition only after 10 quiet seconds still lets 10,000 caps make 1,800 events a second, which would turn the log over in two minutes. Dropping the excess would break the alternation that readers rely on.
So reports pass a token bucket, and a transition that must wait keeps its time and absorbs later ones.

## A wrong guess

I took a command that changes nothing to be harmless. It is not: a replica that holds a command in flight when the leader dies cannot [attest](../docs/developers/outages.md#traffic-without-a-cap), which can stop traffic without a cap, and reports come exactly when nodes fail.
So attestation now looks past reports, and the leader makes none while it lacks the replicas or witnesses to save it.
A report still counts if the witnesses know of it and the last replica never got it. That needs the other two to die while that one lags, as for a change.
