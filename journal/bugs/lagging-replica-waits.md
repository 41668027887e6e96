# A replica that returned behind waited for an election

## How it showed

With syncs of 450 ms, a restarted replica that completed the majority, but lacked the last change, took no part in leases until it had caught up. That took a fence, an election and a barrier.
In 19 seeds of 60, traffic was at 39 to 74% of the cap two seconds after its start. The test had been loosened to four seconds for those.

## Cause

Only a leader sent entries.

## Fix

Stable entries are the same on every replica, so any may supply them (`consensus/old_disks/catch_up`). A replica that is not yet current and hears no leader asks a peer that has applied more,
and gets entries or a snapshot. It applies entries without waiting for its own disk, as it does under a leader. The rule for leases is as it was: it answers only once it has applied every acknowledged change.

It replaces entries only if its own log is older than the peer's stable position. Otherwise a replica whose changes were given up by `--trust-disk` could overwrite those of the recovery.
The peer sends entries only after one that it can match exactly. At first it trusted whatever its snapshot covered, and a replica with changes that were given up joined the two logs.

## Tests

`ScriptedSlowDisks.TrafficIsAtItsFloorWithinTwoSecondsOfARestartThatCompletesTheMajority` is back at two seconds for every seed. `CatchUpTest.*` has the parts.
It also passed on 600 seeds, and its twin for an empty disk on 100. On real processes with syncs of 400 ms, the worst second after a return on a lagging, old or empty disk held 97.8, 97.1 and 97.8% of a cap, in one run.
That run had one second at 88.4%, nine seconds after the last repair, while the host kept a server waiting for 758 ms.

## Cost

Two new messages. What is fetched must be synced before the replica's next vote, which can put the election off by one write.

## Not covered

The run at 20 IOPS on separate machines, with no write for 60 s, was not repeated, and its logs are lost.

**Review.** The test fails without the fix, and is stricter than before. Catching up lets an empty disk pass its gate without a leader, which widened [an older hole](old-disk-attests.md).
