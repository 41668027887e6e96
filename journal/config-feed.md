# Getting configuration to the servers

## The problem

A change should be on every server in 100 ms, at 5,000 changes a second. A new server needs all 1.5 million members
within 1.5 s, and 96 may start at once. Leases share the event loops with all of this, and an idle region should be silent.

## Who starts a transfer

Only the last option was built; the others were weighed on paper.

| Option | For | Against |
| --- | --- | --- |
| The leader pushes to everyone | One message a change | Needs a pull as well, for loss and for servers that cannot reach the leader. It keeps filling a slow server's queue |
| Every replica pushes | No failover | Three to five times the traffic |
| Servers poll | Simple | 96 servers at 50 ms are 1,920 requests a second, while nothing changes |
| **A request waits at one replica** | One mechanism for pushing, catching up and peers. One request a server is flow control | A lost request is silent |

Heartbeat answers already carry each replica's version, so they reveal a lost request, and the feed needs no timer of its own.

With 96 servers and three allocators on one 32-core machine, carrying no packets:

| Measure | Result | Load | Commit |
| --- | --- | --- | --- |
| From the acknowledgement until a random server's metrics show the version, 400 changes | p50 0.9 ms, p99 18.1, worst 18.8 | 39 | just after bda1efd |
| One server, from start to ready; it must wait 1 s in any case | 1.06 s | 22-37 | bda1efd |
| All 96 at once | 2.4 s | 22-37 | bda1efd |
| The same | 2.0 s | 25-30 | de66c30 |
| `tidegate import --wait`, in steps 13 ms apart: the first, then one that replaces every group | 8.3, 7.7 s | 25-30 | de66c30 |
| All 96 at once, starved of CPU | 5.2 s | 101-117 | 464f5c5 |
| Peak memory of an allocator: first import, then one that replaces every group | 143, 212 MiB | | bda1efd |
| The same for a server, hash tables only | 36, 56 MiB | | bda1efd |
| The same with arrays for full /16s | 43, 64 MiB | | bdc7d8a |

## Imports on a crowded machine

An import costs each server 0.6 s of CPU. The first version applied each step as it came, and lost leases once the machine's load passed 70. Huge pages were the
first suspect, but turning them off changed nothing.

These runs put 48 servers and three allocators on two cores, beside other work (load averages of 33 to 81 on 32 cores), and imported the peak workload's groups.

| | import | leases lost | server-seconds without a lease | of those, alone |
| --- | --- | --- | --- | --- |
| Each step at once (ae73a8f) | 24, 22 s | 234, 239 | 859, 708 | 779, 625 |
| A backlog; 4,096 members a turn; rests of 8 times the lateness, up to 200 ms | 36, 34 s | 510, 475 | 266, 128 | 149, 43 |
| 2,048 members; 16 times, up to 500 ms | 44, 50 s | 0, 6 | 0, 0.1 | 0, 0 |
| **512 members; 8 times, up to 500 ms** (load of 15 to 20) | 38, 34 s | 0, 0 | 0, 0 | 0, 0 |

On 96 servers under load, the last kept the floor through an import and a restore at 90.4% and 93.2%, where the one before gave 85.7% to 88.5%.

Short turns without rests did not help: a process that stays runnable waits behind all the others, and the scheduler makes it repay each long turn many times over.
The longest turn left is about 4 ms, when a /16 moves to an array. The price is time: with 48 servers on twelve cores, the import takes 9.0 to 9.4 s where it took 7.2. A shortest rest of 0.4 ms gained nothing.

The switch itself is still one step. With 300,000 groups it takes a replica 36 to 50 ms of CPU, and a server up to 66 ms.

## Imports

One command with 1.5 million members would hold each replica for 0.6 s, which is longer than a lease.

| Option | Verdict |
| --- | --- |
| Many ordinary batches | Not all or nothing |
| An overlay of the staged groups, merged after the switch | Every look-up, on the packet path too, would consult two tables until the merge ends |
| A second set of groups; fail if anything else changed meanwhile | Never succeeds in a region that changes all the time |
| **A second set of groups, to which other changes are mirrored** | Shipped. The switch swaps two pointers. It costs twice the memory for a few seconds, even for a modest import |

## What went wrong

- **Sorting on every edit.** Moving a random address took 0.83 ms, because random addresses mostly belong to large
  groups, and each edit sorted the group three times. Keeping the sorted cover beside the members as given took that
  to 0.13 ms, for 10 MB more (038311b).
- **Freeing on the event loop.** Switching to a decoded snapshot took 37 ms, nearly all in freeing 200,000 old deltas.
  They now leave with the old state, on another thread: 2.3 ms.
- **Versions that repeat.** A replica told to trust an old disk would number versions again, and a server that was
  ahead would skip those changes for good. A digest of the history would detect that only once the replicas had caught
  up with the server. A leap in the version makes every server load a snapshot at once (e4285dc).
