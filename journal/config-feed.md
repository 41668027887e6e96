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
| 512 members; 8 times, up to 500 ms (load of 15 to 20) | 38, 34 s | 0, 0 | 0, 0 | 0, 0 |

On 96 servers under load, the last kept the floor through an import and a restore at 90.4% and 93.2%, where the one before gave 85.7% to 88.5%.

Short turns without rests did not help: a process that stays runnable waits behind all the others, and the scheduler makes it repay each long turn many times over.
The longest turn left is about 4 ms, when a /16 moves to an array. The price is time: with 48 servers on twelve cores, the import takes 9.0 to 9.4 s where it took 7.2. A shortest rest of 0.4 ms gained nothing.

## A thread in place of rests

Short turns made an import slow, and starting and loading the reference region missed its 10 s. A server spent most of its time growing tables and
moving /16s to arrays, so the importer now sends the final shape first, and the fixed 13 ms between steps went (3a7418f). That left fresh huge pages, each of which held the
packet thread for 5 ms, and up to 74 ms when 96 servers asked at once. Resting 24 times as long after each did not shorten the pause. A second thread took it away, along with all the rules for rests (97d065c).

Each run imported 30,000 groups and restored twice, under the lab's traffic, on 32 cores that other work kept full (load averages of 15 to 70).

| | import, 8 servers | emptiest second, 8 servers | import, 96 servers | emptiest second, 96 servers |
| --- | --- | --- | --- | --- |
| 512 members a turn, steps 13 ms apart (53fa28d) | 10.1, 15.2, 10.4 s | 92.7, 87.8, 94.3% | 10.1 s | 88.7% |
| A plan, 4,096 members a turn, rests after huge pages (3a7418f) | 5.2, 6.1, 3.7 s | 97.1, 96.1, 97.1% | 6.8, 7.9 s | 88.1, 86.7% |
| **A plan and a second thread** (97d065c) | 5.0, 5.5, 5.1 s | 97.9, 96.4, 97.4% | 4.6 s | 95.2% |

The thread has niceness 10. `SCHED_IDLE` was not tried: a server that gets no time at all would miss the switch.

## Fifteen million members

On real machines an import's switch cost two elections. It visited every group through its pointer, copied all their limits, and grew the policer's arrays, which took a replica
36 to 50 ms of CPU and a server up to 66 ms. Now a replica compares two flat arrays, and the policer's arrays grow while groups are staged: at most 14 ms and 6 ms, with all 300,000 caps changed.

Twelve servers and three allocators, both versions at once on one machine, at a load average of 55:

| | 53fa28d | 7a83265 |
| --- | --- | --- |
| `import --wait` | 106 s | 66 s |
| Bytes that one snapshot takes | 95 MB | 55 MB |
| Allocators' CPU time while all twelve load one | 5.0 s | 2.2 s |
| All twelve servers, from start to ready | 7.6 s | 2.7 s |
| All fifteen nodes, from start to healthy | 15.0 s | 4.8 s |

Gaps cannot shrink much further, as naming one of 300,000 groups for an address takes 18 bits. The next step would be for servers to pass chunks to each other.

One pause remains. A replica's loop sometimes sleeps inside a step, apparently for the process's memory map while another thread holds it: up to 45 ms at a load average of 55. At 85,
pauses of 110 and 124 ms cost two elections, and no lease.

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
- **Freeing a little with each command.** After an import, each command freed "a millisecond's worth" of the old groups. At 15 million members that was 15 ms,
  and one round applies up to 200 commands. They now go to another thread (7a83265).
- **Gathering rounds.** The allocator's 0.75 ms between rounds, which saves CPU time at peak, made one change take 3 ms. Without it while changes are being made, 30,000 `PUT`s in a row
  took 32 s instead of 86 (37683a8).
- **Versions that repeat.** A replica told to trust an old disk would number versions again, and a server that was
  ahead would skip those changes for good. A digest of the history would detect that only once the replicas had caught
  up with the server. A leap in the version makes every server load a snapshot at once (e4285dc).

## The feed, case by case

| Situation | What happens |
| --- | --- |
| A server is up to date | Its request waits at one replica, which answers when a change arrives. Nothing is sent meanwhile |
| Changes arrive in a stream | A replica answers in rounds, 20 ms apart |
| A change is large | A replica sends about 1 MiB at a time, and the same answer to one server at most every 200 ms |
| A message is lost, or the replica fails | Heartbeat answers show a newer version. After 30 ms the server asks a replica that has it |
| A server starts, or is behind by more than a replica's 16 MiB of deltas | It fetches a snapshot in chunks of about 40,000 members, and keeps its old table until the new one is whole |
| Many servers do so at once | A replica builds each chunk once, and keeps up to 128 MiB of them |
| The replica fails during that | Another carries on from the same chunk if it has the same version, and otherwise starts over |
| The allocators are out of reach | A pledge shows that a peer is ahead, and the server fetches deltas from it. Each keeps the last 1 MiB |
| Those deltas are gone too, or the server has just started | It copies the tables of a peer, in chunks of 8,192 members. A peer serves one server at a time, a chunk every 2 ms at most. A change, or another peer, starts the copy over |
| One replica is ready before the others | A server also asks its own replica for every 16th chunk, and goes on with the one that answers first |
| A replica starts with `--trust-disk` | The version [leaps](bugs/other-history-believed.md), so servers that knew of lost changes load a snapshot |

Members travel as the gaps between sorted addresses.
