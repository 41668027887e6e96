# A hole in `::/0` gave its group all of IPv4

## How it showed

Removing `::fffe:0:1` from `::/0` gave the group `0.0.0.0/0`.

## Cause

One of the pieces is `::ffff:0:0/96`, and the leader rewrote it as it does an old release's IPv4-mapped members.

## Fix

`cut_out` drops a mapped piece of a prefix that is not mapped itself, for removals and moves alike. Commands carry the edition of the rules that they ask for (`Command.rules`), and those of older logs keep the piece:
otherwise a replica that replays and one that loads a snapshot would differ. A group that already has `0.0.0.0/0` keeps it, as nothing tells it from one that was given it.

## Tests

`Cuts.AHoleInAWideIpv6PrefixGivesItNoIpv4Address`, and `AnEarlierReleasesHoleReplaysAsItRan`.

## Cost

A new field in commands.

## Review

The reproduction passes, and the test fails under the first rules. Nothing new was found.
