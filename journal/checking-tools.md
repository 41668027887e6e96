# The checking tools, apart from the product

At 39e22d0 one program held the nodes, the simulator, the lab, the auditor and the local cluster. Any node would drop or delay
control messages on the word of shared memory named by an environment variable.

## Two programs

| option | verdict |
| --- | --- |
| Move only the commands | Not enough: `tidegate server` would still hold the fault table |
| `tidegate` loads the fault table as a plug-in | Not built. A local cluster would run the very file that ships, but a real node would load code named by its environment |
| **`tidegate-check` is `tidegate` with the tools, and runs a local cluster's nodes itself** | Chosen. The nodes are the same objects, behind two small interfaces that `tidegate` does not implement |

Stripped, `tidegate` is 6.5 MB and `tidegate-check` 8.4 MB. The hand-over is an `exec`, so exit codes and signals need no code. It costs
a second start: on a fully busy 32-core machine, a median of 17-20 ms in place of 10-11 ms, against the 50 ms that a fault may take.
`tests/network` runs the nodes from `tidegate` itself.

## The layout of the shared memory

In a test of an upgrade, one release's keeper starts another's nodes. The memory held a copy of every node counter, so each new counter moved
everything after it, and the upgrade from 39e22d0 stalled. Two more fields had done the same by the time that was traced. The layout is now 39e22d0's,
with a list of its own of the counters that are shared, spare room in each node's record, and an assertion on the sizes.

## A half-upgraded region

Eight servers go from 39e22d0 to dd0aa5d and back, with seed 1, on a busy machine.

| checker | worst strict second | floor | saved changes lost |
| --- | --- | --- | --- |
| As at 39e22d0 | 219.6% | 0%; missed 204 times | none of 23,419 |
| Knowing that the releases refuse each other | 100.8% | 89.2%, missed once; with seed 2 and a later commit, 94.1% | none of 23,393 |
| The same, to 065c4dc, which has the new core | 100.8% | 91.9% | none of 24,326 |

The 219.6% is no leak. An address with 12 Mbps joined a full 10 Mbps group at 18.7 s, when every allocator was new and every server old. The servers
were unreachable, so their packets count under the membership that they last knew: in that second, the group's own address passed 9.95 Mbps. The old checker takes any running node to be in touch, which also explains its floor:
it counts the old servers' demand as owed, and the upgraded servers as able to pledge.

The 89.2% was on a 10 Mbps cap with 9,000-byte packets, just after the sixth server was upgraded. It was not traced.

For a while the checker rolled the allocators back together, because 39e22d0 cannot start cold without all three. That skipped the state in which an old
majority stands beside a new replica. They go back one at a time again, and only the floor is excused until the last is back.

## Taking out each rule

The script used to print "nothing" for a rule that no check noticed, and exit with 0. It also searched from the start for each rule, one at a time.
Now each rule names its test or seed, several copies of the tree work side by side, and a miss fails. With a warm compiler cache and 14 jobs, 47 rules took 71 s.
All 68 took 314 s, of which 20 had to be searched for, and one rebuilds everything.

A test may fail for the wrong reason, so the script prints why. One edit shortened a constant that a test also used, which then started before time zero.
It is now two edits that leave the constant alone.
