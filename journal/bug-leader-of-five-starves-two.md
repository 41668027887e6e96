# A leader of five that could feed only one follower

## How it showed

A review found it by reading, and a simulated test confirmed it. Of five replicas one was down, and two got the leader's heartbeats but not its entries. The leader stayed, and every write failed.

## Cause

[The leader steps down](bug-leader-cannot-replicate.md) only if a majority is starved. Two of five are no majority, but neither are the leader and the follower that it can feed.

## Fix

When too few can be fed, the leader also sends the starved followers' appends through one that has the entry, by the existing detours, and they answer and forward writes that way. A detour only repeats messages, so no safety rule changes.
It lasts a minute. A follower that is behind gets one only after 5 s without progress, and not at all if it needs a snapshot.

## Tests

`PoorStreams.ALeaderOfFiveSavesChangesIfOneFollowerIsDownAndTwoAreStarved` fails without the fix. The other two `PoorStreams.ALeaderOfFive*` guard against the attempts below. None uses real processes.

## Tried and failed

| Attempt | What happened |
| --- | --- |
| Hand over to the follower that has the entries | Writes resumed if that one reached the starved. If it did not, as behind a wrong MTU between zones, the two swapped every second, and reads failed too: a new leader answers none until it has committed what it inherited |
| A detour for every starved follower | Two that were catching up at 400 kB/s were sent 135 MB in place of 10, and did not finish in 30 s. Small detours are datagrams, which overtake a large append, so the leader took it for lost |

## Cost and what is left

While the fault lasts, one write each minute waits a second, or up to 5 s if it is large, and may then time out. The first write after the fault fails if the starved were already behind.
By reading, large appends are repeated every 250 ms on a detour that takes longer than that, and writes still fail if both starved followers need a snapshot, until the path is mended or another replica leads.
