# The final check of 0.6.0

The checker was a model that wrote none of the product. It had four cores of a busy 32-core virtual machine, and two more for the long run. It mended [a fault of the second checker](bugs/checker-made-threads-spin.md)
and wrote `tests/promises/scenes.py`. Nobody else has read either.

## What is promised, and what judges it

The names are those of [the second checker](../tests/promises/README.md#what-is-checked).

| promise | check |
| --- | --- |
| Strict: the cap + 1% in any second, through all faults | strict cap |
| Loose: any excess ends within 3 s | loose excess |
| Without a lease, cap ÷ N at most | safe share, alone |
| An acknowledged change is saved on a majority, and never rolled back | saved changes, linearizable, majority |
| It binds within 2 s | strict cap for a cut or a move, floor for a raise |
| 90% within 2 s, and safe shares without a majority | floor, safe share floor, outage floor |
| The table of failures, and holds of 300 ms at most | changes go on, readiness, status, roster, joining, no cap, room under the cap, hold, packets |
| Every kind of server keeps the same promises | all, with `--attached` and the scenes `wire` and `library` |
| A standby takes over | takeover |
| Shards, limits, zones and upgrades | all, in the parts `nodes` and `zones`, and with `--upgrade-from` |
| Blocks, ceilings, minimums, networks, defaults and exempt peers | the caps, the floors and bills, on flows of their own |
| Boosts, quotas, customers' tokens, events and bills | one check of each name |
| Two control networks | all, in the scene `networks` |
| An outage policy waives only what it names | none: the scenes print figures, which were compared by eye |
| A planned stop loses nothing; protection; rates; foreign usage; usage in backups; caps behind a device's queue; keys; routes | **none**. They have the project's own tests, and some have testers' scripts |

## The testers' scripts

All ran once, most on `7a1c2e54` and the floors on `3b5ce13c`, from a copy. None shows a new bug.

| of 107 finds, 101 pass | class |
| --- | --- |
| `bridge-with-a-queue-bills-drops`, `mirror-takes-the-bill`, `outgoing-ifb-hides-its-queue`, `tunnel-hides-the-uplink`, `veth-between-bridges` | Stale: they expect no bill for a packet that is dropped behind a members' port. Their caps hold |
| `cancelled-import-is-made` | Stale: the import ends before the script can cancel it |
| `import-command-ends-restore` | Counted as passing. It is stale as it stands, since exports have a `last_row` column, and passed without that |
| `restarted-zone-finds-no-table`, `witnesses-gather-in-one-zone` | Counted as passing. They could not set their scenes beside compilers, and passed on cores of their own |

| of 90 old reproductions, 82 pass | class |
| --- | --- |
| `recorded-seeds` | Listed: [a thin even share](bugs/thin-even-shares.md), in storms 9004999 |
| `one-customer-96` | Listed: [a swamped owner](bugs/asks-swamp-the-owner.md). It charges this host's CPU time, so it does not repeat. Of six seeds, this release missed the floor in two (66 and 87%), and 0.5.0 in one (71%) |
| `several-addresses` | No promise is broken: a shortfall of 3.1% against the script's own 3%, with a floor of 97%. 0.5.0 has the same figures |
| `new_customer_inherits_usage`, `recreated_region` | Stale: they wait for a healthy status in a region made anew. The first shows that another region's usage is kept aside; the second does not print why |
| `replacing_allocators_loses_usage` | Stale: it gets no bill after it has written rows into `telemetry.db` itself |
| `repeated_fence` | Stale: its half-failed region elects no leader, which it needs for the next step |
| `stalling-owner` | Stale: it looks for a line of the log from before shards |

## The long run

    python3 tests/promises out/long --minutes 80 --servers 6 --seed 6014410

It ran on `3b5ce13c`. **It did not pass whole.** Pieces are named by the last two digits of their seeds.

| piece | result | stolen | cause |
| --- | --- | --- | --- |
| 10 to 12 | Held | 0.8% at most | |
| 13 to 18 | Floors of 60 to 87%, and in one piece long holds | 0.02% at most | The checker: [its stopped clocks made each allocator spin](bugs/checker-made-threads-spin.md), and the two cores had no idle time |
| 19 | A safe share of 88.9% | 0.3% | [A new bug](bugs/even-share-repeats-its-first-burst.md). It also had floors of 89%, while nodes waited 425 and 610 ms for a core |
| 24 | Invalid: a ceiling had 89.8% | 1.2% | A server waited 310 ms for a core |

**The run was touched once.** There was no time to start again. So 9 s into piece 19, the three spinning threads were moved to another core, and nodes that started later got the mended library. The two cores were then 20 to 30% idle.
