# Why the source is longer than 0.5.0's

The aim was a source no longer than 0.5.0's 132,137 lines, counting every file under `src`. At 7a1c2e54 it had 149,581. This page records a search for code that could
go with no change of behaviour. It found almost none.

## The search

| for | by | found |
| --- | --- | --- |
| Functions, fields and constants that nothing in `src` reads | libclang's references over every folder but the BPF program's, which was searched by name. Candidates were then searched for by hand | Three functions and a simulator's counter, about 20 lines, all deleted. What is left is below |
| Headers that no program includes | the graph of includes | None |
| Runs of six or more equal lines | a comparison of all files | 3 in `src`: lists of `using`, of fields and of initializers. Another 121 have only the same shape, and most are constants or messages |
| Unused functions in scripts, tests' rigs and the page | a count of each name | None |
| Benchmarks that no page of the manual names | a search | `config_bench`, `socket_bench`, `restart_bench`, `rehearsal_bench` and `bench-guests`: 649 lines outside `src`. 7a1c2e54 has them |

The references do not show a function that only another dead one calls, or a branch that is never taken. The first guess, that a tenth more code would have left much behind, was wrong.

Still unread: `ServerCounters`' `unknown_passed_bytes`, `unknown_dropped_bytes` and `refused_messages`, and `StatementWriter::has_left`, about 20 lines with their plumbing.
A dozen accessors, such as `ConfigMachine::history`, serve only tests. They stay, as they are how those tests see the state.

## What the 17,444 more lines are

| folder | more lines than in 0.5.0 | mostly |
| --- | --- | --- |
| `watch`, `telemetry` | 2,743 | quotas' counts, and code that came from `monitor` |
| `daemon` | 2,505 | standbys, keys, and the relay's shedding |
| `bump`, `ports` | 2,423 | the wire server |
| `net` | 2,161 | sealed frames, sessions and two networks |
| `config` | 1,694 | plans, boosts, quotas and customers' tokens |
| `sim` | 1,592 | checks of all these |
| `node`, `admin` | 2,235 | the same features' nodes and routes |
| all others | 2,091 | |

So 132,000 lines cannot be had by tidying. It takes dropping features, or counting the product alone: 25,230 of the 149,581 lines are the checking tools, which are not in `tidegate`.

## What was done instead

With the deletions, these leave the source 192 lines longer, as each new file has its own includes and declarations.

- **Includes run only downwards**, and `scripts/lint` checks it. `client` and `csv` moved down to the shell, the allocator's daemon up to `cli`, and `tidegate-check` to `checking`. An include path for each
  layer would make the compiler check it, but would change every compiler's command, and so empty every cache.
- **Names.** `Ticket` is a held packet's, `Token` a pool's, `Handover` a stopping server's, and `Detours` the replicas'. The others became `WriteGate::Write`, `ApiToken`, `TapRecord`, `TapChannel` and `OwnerWays`.
  Two unrelated structures were both `tidegate::Token`, in one program, which C++ forbids.
- **Files.** The allocator's monitor, the attached server's shared memory, the second checker's judge and two test files were split. The BPF program's instructions were the same, byte for byte, before and after.

## Not done

| change | why not |
| --- | --- |
| Netlink through libmnl or libnl | `net/netlink` is 202 lines. Its rereading of lists that change, and its care for the kernel's lock, would stay. Some twenty files would change, to save an estimated 100 lines |
| One rig for routers | The three have different wiring and purposes: one router between two hosts, a region of three zones, and a router whose CPU time is read exactly. They already share `tests/network/network.py` for namespaces. Their users are timed tests |
| The rehearsal's hosts on the lab's taps | About 300 lines, by estimate. It changes a protocol between machines, which no unit test shows to work |
| Names of tests that lean on a neighbour's | Eight were changed, and about 120 remain |
