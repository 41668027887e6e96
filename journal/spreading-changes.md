# How a change reaches the servers

These are the steps behind [the manual's account](../docs/configuration.md#heavy-changes). [The feed](config-feed.md) and [heavy changes](heavy-changes.md) have the options that lost.

## The feed

Servers ask, and replicas only answer. Each server has one request outstanding, so a slow server holds up no other. [Writes keep to the servers' pace](write-back-pressure.md).

| A server | Gets |
| --- | --- |
| That is up to date | Nothing until a change arrives. Its request waits at one replica |
| Whose replica fails, or whose answer is lost | The change from another: heartbeat answers show it that there is a newer version |
| That starts, or is far behind | A snapshot, in chunks. It keeps its old table until the new one is whole |
| That cannot reach the allocators | Deltas, or the whole table, from a peer that is ahead |

## Heavy changes

A change is heavy if its members, with those of the groups that it touches, take more than 8,192 entries of the address
table. An address takes one, and a prefix up to eight. A heavy change is as atomic as any other, and holds up no event loop.

| Where | What happens |
| --- | --- |
| The API | Bodies over 64 KiB and long answers are parsed and written on two threads of their own |
| The replica that was called | It puts one heavy change in the log at a time, once the servers have room. After 2 s in line, a call gets 429 |
| Every replica | It works the change out on another thread, shows it at once, and then updates its index of members 3 ms at a time. Later changes wait for that |
| Every server | It sets the new limits, writes the members into its table on another thread while packets go on, and then reports the version |

A change that adds over 250,000 entries is announced first. Servers grow their tables for it between other changes, while it waits in line.
A server makes light changes itself, about 8,192 entries at a time. [Performance](../docs/performance.md#the-largest-calls) has the measurements.

## Imports and restores

An import of up to 500 groups and 20 KB of members is one ordinary change. Anything larger, and every restore, is
built as a second set of groups on each replica and a second table on each server:

1. The imported groups are staged, in steps of that size.
2. Unless the import replaces everything, the other groups are carried over, 4,000 members a step.
3. One change of a few bytes switches to the staged set.

A server builds that table, or a snapshot, on a second thread at niceness 10, and frees the old one there. It is told the table's final shape first, so the table
seldom has to grow. Other changes overtake that work. The import keeps at most 128 steps ahead of the slowest leased server, and waits up to 10 s for it before the switch.

A group keeps its slot across the switch, and so its meters and slices. Other changes go on meanwhile, and count as
made before the import. One that gives an imported address to a group outside the import succeeds, and the import
fails. The next change discards a stage that has been idle for two minutes.
