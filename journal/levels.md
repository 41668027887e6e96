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
