# An orderly restart after the loss of a zone

## How it showed

One replica and five servers of eight died, and traffic went on. Another replica was then stopped in order and started on its own disk. Nothing with a cap was forwarded until the zone returned.
The simulator excused that.

## Cause

A restarted replica takes part in leases only once it knows that it has every acknowledged change. That took every replica, or most witnesses.

## Fix

A replica that stops in that state *parts* from one that stays, its sponsor (`consensus/old_disks/orderly_stop`). It takes a ticket, falls silent, syncs the sponsor's name, and tells it what is stable.
The sponsor repeats that to the next process that asks, within five minutes, and to no other. Once that process has applied as much, it is as good for leases as one that had only been paused.

A mark on the disk alone would not do, since a copy has the mark too. Nor would the sponsor's word alone: the zone may only be cut off, and a process could join it, save changes, and then be put back on a copy.
So a process that finds the name on its disk stays out of Raft until the sponsor has answered or its word has run out.

The word is never used for votes or acknowledgements, because one history remains that no message can rule out. The replica runs on a *second* disk beside the zone, out of the sponsor's reach,
and then returns on the first, all within five minutes. No change is lost then, but leases may go by caps from before it while the cut lasts.

## Tests

`ScriptedZoneLoss.*` and `OrderlyStopTest.*`. The simulator no longer excuses a replica whose orderly restart is the last fault.
On real processes the first case averaged 93.6% of the cap, restart included, and its emptiest scored second held 98.8%, in one run.

## Cost

- A new message, and the sponsor's name in the upper half of the vote's column in `log.sqlite`. The format version is unchanged, and an older program reads it as a vote that is spent.
- If the zone returns and the sponsor is gone, the replica saves no change for five minutes and a quarter.
- Reads still wait for the zone, and the replica is not ready. A crash, a stop of over five minutes, or a disk that cannot sync within the 400 ms of a stop still costs the traffic.

**Review.** The first reproduction passes, and tests fail without the parting and without each of its three rules. The change to the simulator only takes an excuse away. Nothing was found.
