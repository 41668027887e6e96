# Levels

**Problem.** Nodes refused any control format but their own, so each upgrade stopped the region. Worse, a replica that met a command of a newer release refused it and carried on, and protobuf dropped unknown fields of known commands. Replicas of two releases would have diverged silently.

**Choice.** The log holds a level. Heartbeats and presences carry each program's newest. The API checks those and proposes the raise; the state machine does not, as it must be deterministic. A node that goes back between the check and the raise is therefore possible, and is caught like any other that is too old.

| question | options | chosen |
| --- | --- | --- |
| How an old server learns that it is too old | From the level in its table; from a stamp on every message | The stamp. To read the table it would have to understand a feed of the new level. The first level is left out, so today's messages are byte for byte the same, and no simulated run changed |
| How a replica finds unknown fields | A level on each command; a check written for each message; protobuf's full runtime; a walk over the bytes against protoc's descriptors | The walk, of about 100 lines. A level on the command misses the developer who forgets to raise it. The lite runtime shows no unknown fields of proto3 messages, so no check can be written for each, and the full one would be linked into the library too |
| The mock next release | A second build with a macro; a switch in the product; one other object file | The object file. It costs one link, and the product has no test mode |
| Noticing a change of format | A test on the descriptors; a script on the source | The script. It sees SQL and constants too, and renews the record without a build |
| A node's range of levels | Oldest and newest; newest only | Newest only. A program must replay old logs in any case. A release that stops speaking an old level will need the other bound |

`--skip-silent` exists because a large fleet always has a machine down. It is safe, as that node refuses if it returns too old.

**Not covered.** The mock's new level changes commands, which replicas forward, append and store, and the stamp on every message. It changes no message of the slices. Packed fields are opaque to the record.

**Measured.** The walk takes 65 ms for a snapshot of 1,200,000 groups (128 MB), off the event loop. `tests/upgrade` restarts nodes 20 times under twice a cap, with an exact bill and no gap.

The second checker rolled regions of four and of three servers between the two builds (seeds 8101 and 8102), on three cores. The worst strict window was 1.002, no saved write was lost, and no uncapped packet that it scores. The floor was missed, with emptiest seconds of 82% and 77%, while servers waited 0.6 to 0.9 s for a core. The program from before levels missed it on the same cores too (88%, under other faults). So the floor during an upgrade is not yet shown: that needs a run on more cores.

## Level 3

Level 2 is compared by number in 28 files, so nobody can list what waits for it without reading them all. Level 3's gates are named constants in one header, which only their users include. A struct of flags in `Region` was weighed: every new gate would then rebuild nearly the whole tree.

Four changes needed a gate. Most new fields needed none, because 0.5.0 skips them and goes on as before. That spared a second code path for each, above all the old way of guessing events.

## The oldest level

**Problem.** Levels only accumulated. Level 2 had 33 gates, most of which chose what to send to a running 0.4.0. But files of level 1 must still open, and a region that starts on them must not be taken for one that an earlier release still runs. Both stamp their messages with level 1, and so does every node that has yet to learn its region's level.

**Choice.** Only an allocator that has caught up and has a leader knows the level for sure, and it already says so, in `Envelope.led`. This release leaves that out at level 1. So `led` at level 1 can come only from an earlier release, and whoever hears it stops. An allocator that has caught up at level 1 also stops for any heartbeat or presence of an earlier release, which covers a region of one allocator. Five seconds without one, and the leader raises the level to 2. It needs no new field, and the region forwards and takes writes meanwhile.

| option | why not |
| --- | --- |
| Always stamp level 2 | One upgraded allocator would make every node of 0.4.0 exit as too old |
| Stop at any message of level 1 | A restarting allocator of 0.5.0 sends those at level 2 too |
| Raise the level at once | The first allocator of a mistaken rolling upgrade could end the way back |
| Leave the rise to `upgrade finish` | A region could stay for months in a state that the simulator does not play, and a returning old server would stop its allocators |
| Serve nothing before the rise | Five more seconds without traffic, for no gain |
| Refuse files of level 1 | Every release's data must open |

A node that knows of level 2 ignores `led` at level 1. Otherwise one allocator of 0.5.0 that slept through `finish --skip-silent` could stop all the others.

**Kept, against the first plan.** `ImportDoubts` looked like help for a running 0.4.0. It is about the replay of a stored log, and without it a whole restart could drop acknowledged writes in silence. Its checks of bills run only at level 1, and at the monitor's pace, so a region with such doubts does not rise by itself.

**Deleted.** The gates that only chose what to send, and the naming of nodes with another control format, which only 0.3.0 and earlier have. Such a node is refused like any stranger. No message field turned out to be read but never written by 0.5.0. Commit `7a1c2e54` has the list of what level 2 changed, in `docs/developers/levels.md`.

**A wrong guess** was that a gate says only which level it is. Some said more. `Owner::announces_roster_` was set only once the roster had changed, and parts of telemetry used the level to tell that the log was applied. Comparing the simulator's traces, message by message, showed it. Those conditions stay.

**Tried with real processes.** Release 0.5.0 ran the directories of 0.4.0 at level 1, first alone and then with two more allocators and a server. Each kind of node, restarted on this release, exited within a second with the message, and went on under 0.5.0. With one server left on 0.5.0, all three allocators of a whole restart exited, and the level stayed. A true whole restart reached level 2 after 5.4 s, rolled back to 0.5.0 and forwards, and finished at level 3, with the same groups and bytes.
