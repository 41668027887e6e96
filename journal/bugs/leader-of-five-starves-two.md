# A leader of five that could feed only one follower

## How it showed

A review found it by reading, and a simulated test confirmed it. Of five replicas one was down, and two got the leader's heartbeats but not its entries. The leader stayed, and every write failed.

## Cause

[The leader steps down](leader-cannot-replicate.md) only if a majority is starved. Two of five are no majority, but neither are the leader and the follower that it can feed.

## Fix

When too few can be fed, the leader also sends the starved followers' appends through one that has the entry, by the existing detours, and they answer and forward writes that way. A detour only repeats messages, so no safety rule changes.
A follower that is behind gets one only after 5 s without progress. The offsets of its snapshot pulls count as progress.

## Tests

`PoorStreams.ALeaderOfFiveSavesChangesIfOneFollowerIsDownAndTwoAreStarved` fails without the fix. `ALeaderOfFiveStays*` and `ALeaderOfFiveStill*` guard against the attempts below. None uses real processes.

## Tried and failed

| Attempt | What happened |
| --- | --- |
| Hand over to the follower that has the entries | Writes resumed if that one reached the starved. If it did not, as behind a wrong MTU between zones, the two swapped every second, and reads failed too: a new leader answers none until it has committed what it inherited |
| A detour for every starved follower | Two that were catching up at 400 kB/s were sent 135 MB in place of 10, and did not finish in 30 s. Small detours are datagrams, which overtake a large append, so the leader took it for lost |

## Cost and what is left

The first write after the fault waits a second, or up to 5 s if it is large, and fails if the starved were already behind.

At first the detour ended after a minute, so one write each minute waited again. It now lasts until a minute after the others are a majority without it, and entries go twice until then, even over a mended path.
`PoorStreams.OnlyTheFirstWriteWaits*` was an expected failure.

## Review

A review put both starved followers 10 MB behind. If they needed a snapshot, writes failed for good. If they needed only the log, and the detour carried 400 kB/s, they had not caught up after 70 s, of which 50 were needed:
small detours were datagrams, which overtook the large appends, so those were repeated.

Snapshot chunks now take the detour too, and a detour goes by stream whenever the message in it would. Each pull then came twice, which doubled the bytes, so the sender ignores a repeated one.
`PoorStreams.ALeaderOfFiveFeedsStarvedFollowers*` failed in three of its four cases before. A detour still only repeats messages.

On real processes, with a firewall on the leader's streams to two followers, three snapshots missed and a third follower killed, a write succeeded after 5.7 s. Before the fix none had in 40 s. Each was run once.
