# Witnesses, elections and files: the finer rules

[The manual](../docs/developers/storage.md) says what survives, and what to do when a disk fails. [Old disks](old-disks.md) has the options that lost.

## When a change is saved

A change is acknowledged, shown to readers and sent to servers only once it is **stable**:

- every replica has synced it, or
- a majority of replicas has synced it, and half of the **witnesses** have synced its position in the log.

The witnesses are the servers that answer the leader, at most 128. Each keeps one position on its disk. The list
follows the fleet within about a second, so it can shrink to the last few servers that run. A server whose disk fails
leaves the list, and forwards as before.

A stable change is **evident** once every replica knows that it is stable, or half of the witnesses know of it. The acknowledgement waits until a
majority of replicas knows that, so that any later leader can send it to the servers, and [any one survivor can find it](slow-disks.md).

A stable change survives any crashes and losses of power, together with

- a minority of replicas on old or empty disks,
- any number of servers on empty disks, and
- a quarter of the witnesses on old disks: (W + 1) ÷ 4 of W, rounded down. That is 24 of 96, one of three to six, and none of two.

A server's disk stops counting as old once a leader has spoken to it. If you restore more servers than that from
images while no allocator leads, delete their `witness.record` before they start.

A write that cannot be saved in 3 s fails, and says whether the change was not made or may still be made.
A change that a replica forwards more than once is applied once.
After the leader's disk has taken over 150 ms for a write, acknowledgements wait for the witnesses even if every replica has synced. That lasts for 30 s, and until a write is quick.

A leader whose heartbeats reach a majority but whose entries do not steps down after 1 s, or up to 5 s for a large write.
If a leader of five reaches too few with its entries, but does reach one follower, it stays and sends them, or its snapshot, through that one. This begins after the same wait, or after 5 s for replicas that are behind, and lasts a minute each time.

## When a replica starts

It cannot tell whether its disk is old, so it neither votes nor answers until it has heard from either

- every other replica, or
- enough replicas to make a majority, and more than half of the witnesses. This costs one election.

It then votes for no log that is behind what they have seen, and answers calls once it has caught up. [Leases need less](slow-disks.md). `tidegate status` and
the replica's log say what it waits for.

Witnesses that have restarted since there was a leader may be on old disks, so up to a quarter more are needed: 73 of 96
after a power cut. One on an empty disk does not count.

## Elections

Followers campaign in turn, from 120 ms after the leader's last heartbeat. A replica that was cut off does not depose the leader on its return. The leader hands over when it is stopped or removed,
when it loses its majority, when its disk fails or falls behind, or when another replica has clearly better paths. Each change is logged with its reason.

Two replicas that are cut from each other elect, replicate and pass the restart gate through a third that reaches both.

## Files

Each allocator has a private directory, `DATA_DIR/ID`.

| File | Holds | Protected by |
| --- | --- | --- |
| `log.sqlite`, `log.sqlite-wal` | The term, the vote and recent entries | A format version, the replica's name, and a checksum on each row |
| `snapshot` | The configuration at one entry. A backup has the same format | A format version and a checksum |
| `lock` | Nothing | `flock`, against a second process |

Each server keeps `witness.record` in its own `DATA_DIR/ID`, with a format version, its name and a checksum. It syncs the file off the
packet thread: up to five times a second while the configuration changes, and for each change while a replica is down. A server
logs a file that is damaged or another server's, and starts without it.

A snapshot is taken, off the event loop, after 2 MiB of changes. While changes keep coming it also waits for a third of
its own size. The log keeps the entries since the snapshot before last; a replica further behind gets the snapshot in
chunks. Allow three times the size of a backup for these files, and 50 MB more.

| Format | Version | Defined in |
| --- | --- | --- |
| `log.sqlite` | 1 | `src/shell/store/log_file.cpp` |
| `snapshot`, and backups | 1 | `src/protocol/consensus/snapshots/snapshot_format.cpp`; the configuration inside, `src/protocol/config/state/state.cpp` |
| Each node's `telemetry.db` | 1 | `src/protocol/telemetry/storage/database.cpp` |
| The lab's `records/` and `report.json` | 1 | `src/checking/lab/evidence_file.cpp`, `src/checking/audit/json.cpp` |

## Tests

`consensus_test` plays each case above and 600 random schedules on a simulated clock; `TIDEGATE_SEEDS=1-5000` picks others. `node_test` and `store_test` use real processes and disks,
and open the fixtures that earlier releases wrote.
