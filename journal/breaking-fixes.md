# Testers' attempts to break the fixes

Models that wrote none of the product read each batch of changes, and tried to break it on the unchanged programs. What they found has its own file in `bugs`, which says whether it was then fixed. Script names are the testers' own, and are not in the repository.

## Replicas, the fleet, reminders and packets, at `2dae7c6`

All on real processes and three cores. "Before" is the build without the fixes.

| fix | tried | result |
| --- | --- | --- |
| Sponsors | The find's script; 22 orderly shutdowns in random order under writes, with three and five replicas, each followed by a cold start of a bare majority; two random fault schedules of 200 s | Held. The floor came within 2.0 s each time, and none of the acknowledged writes was lost |
| Replacing allocators | 20 replacements after or during a kill, pause or restart of the leader or the leaver, some with `--powered-off` | All exited with 0, with the right members and an exact bill |
| Reach of new allocators | Moved servers and a newcomer that misses them: two replacements in a row, one allocator, and replacing the newcomer | The second replacement is refused. **Replacing the only allocator still cuts servers off** (2 of 2), and replacing the one that misses servers is now refused (2 of 2) |
| Relayed snapshots | Two empty replicas of five, the leader's TCP to them dropped, and a third killed | Writes resumed in 5.2 s. Before: not in 30 s. One run each |
| Servers learn of new replicas | The find's script | Held: 99% of the cap |
| A borrowed table | Three early servers; also with two threads, moved or renamed allocators, and a cordon in the lost table | Held in 3 of 3: the new caps bind, and the bill is exact |
| Reminders between servers | Stops of 0.1 to 1 s beside one peer, with one and two threads, and beside a peer cut off earlier; an outage with jitter and a server paused again and again | At most 100.2% of the cap (before: 122.6%), and the others kept 99% of their even shares. **117 to 122% if the peer restarts behind the partition** (3 of 3); 102% if it is paused too (2 of 2) |
| A dead next hop | A dead IPv4 and IPv6 gateway, lost carrier, a firewall; policy routing; a firewall that forbids only the empty datagram | The first four are noticed and recover. **The last two now drop all traffic on a sound path** (2 of 2 each) |
| Rollouts and conditions | The finds' scripts; `If-Match` on ten write routes; six forms of `--shadow=`; all three disks full, then freed | Held. Restore was refused for another reason, so its `If-Match` is untested |
| Ceilings in heavy edits | Widening, narrowing, and moving to another group, beside 150,000 new members | 108% and 109% within a group. **249 to 368% on a move to a group that has had no ceiling** (3 of 3; before: 411%) |
| Checksums in tunnels | Three sweeps of 720,000 ports and sizes in a customer's kernel VXLAN, IPv4 inside | None lost. The sweep can miss the old bug, and the IPv6 change is untested |
| Floods of connections | 108,000 connections from one host to an API port and a control port | 20 of 20 slow callers were served (before: 15), and no traffic was lost |
| Long calls | Six imports whose replica was paused for 4 or 14 s; a 3.6 MB import and export over 1 Mbps with a deep queue, under BBR | All exited with 0, and each paused import was in force. CUBIC is untested |
| Small slices | Jumps from a trickle to 30% and 150% of a cap, in mixed sizes; one thread, and two with 10 ms of control delay | No loss under the cap, and no reordering. At most 100.2% of the ceiling, and the longest hold was 188 ms |

## Usage, recovery and workers, at `18b5bb0`

All runs used unchanged programs as separate processes on four cores.

| fix | tried | result |
| --- | --- | --- |
| merged books, gaps | 16 random runs of `books.py`: stops, cuts, outages, lost and old telemetry files, split replicas, drains and additions | No bill was too high, or too low beyond its gap, and the replicas agreed. One run kept a gap, from a server that 0f7d257 had started and stopped in an outage. |
| upgrade under traffic | from 0f7d257 and the build before the fixes, by stop and by kill: 12 runs of `upgrade.py`, and 6 of those 16 | Groups, changes, booked bytes and names were kept, as were explain's old fields in the four runs that compared each. Four earlier runs moved the billed address by accident, so their totals were not judged. |
| names of groups | the finds' scripts, groups that live 0.2 s, a damaged name, a server's restart | The scripts pass. **Broken:** after one orderly restart of the server, a lagging replica bills missed groups as nothing. |
| a replica with a full disk | a server is added meanwhile | **Not fixed:** it answers 200,000 of 2,200,000 bytes with no gap, 4 of 4. |
| a server's name used again | the finds' scripts; drain and add at once with an allocator down | Closed intervals stay whole, and usage answers. `reused_name.py` exits with 1 for a gap of 1 s, which usage.md allows. |
| stuck disk | frozen across one and two intervals' ends, with a drain, with a stop | Exact, except with a stop: the server exits with 0 and 400,000 bytes are lost, with a gap, 2 of 2. usage.md says that neither event loses anything. |
| unwritable disk | read-only, full, no inodes; mended while running; a whole run with no allocator | Each bill was exact or had a gap. |
| the region's clock | paused allocators; a paused server | The allocators' case passes. **Broken, as before:** a paused server bills to an ended interval in an outage, or when its wall clock is corrected late. |
| regions created anew | the finds' scripts; one server ahead; servers with old directories added to a running region | **New harm:** two such servers move the clock for good. **Still broken:** one server ahead is billed nothing, with no gap. |
| serials after a region is created anew | `recreate_usage.py write`, `later` and `server` | `server` passes. In the others the bytes now show as `#SERIAL`, but `usage acme` shows 0 with no gap. In `write` the restore still does not give back the backup's serial. |
| explain | a pause that overflows the socket; shadow mode switched four times | It names the estimate, and the bill is exact. The figures for drops were not checked against the packets. |
| `--trust-disk` | the find's script; three recoveries, 32,668 attempted writes, kills, cuts and replacements; disks on which the build before aborts | No allocator exited, and no saved write was lost. The disks open. |
| a server added under writes | eight additions each at 300,000 and 1.5 million members | All became ready. |
| ARP shares | 50 and 400 ceilings | Both pass. At 400, the quiet customer got 200 of 200. |
| workers' tickets | 300 full ceilings beside a quiet group, with and without pauses | It got 9,996 and 9,999 of 10,000, with exact bills. The build before got 10,000, so this load does not reach the bug. |
| late batches | the example forwarder with pauses; the checker's `threads` and `clocks_threads` | The forwarder's fullest second was 100.68%, and its bills exact. The cap was passed only in the known case of waking cut off. `threads` missed the floor under many stalls of workers, 2 of 2, as did the build before; servers waited up to 2 s for a core. |
| steps of the wall clock | an hour either way, and 10 ms ten times a second; one and three threads; leased and in an outage | Seconds of 95 to 100.2%, no failed readiness probe, and exact bills. A server that was cut off stayed unready. |

## The floor, owners and order, at `5421076`

All on real processes, on three or four cores. "Before" is the build without the fixes. Delays are those of `cluster fault degrade` on the servers. Figures are the lowest second, and of one run unless a count is given.

| fix | tried | result |
| --- | --- | --- |
| The strict cap | Random delays, pauses, partitions and owner stalls with two threads; shadow switches and re-created groups with three; every floor run below | Held: at most 100.2% |
| Shared flows | Steady flows between two full groups, at 0 to 20 ms; floods at one end that come and go | Steady: 90% or more. After a flood, 95% on short paths (before: 9%), but **75 to 88% at 20 ms** (2 of 2; before: 18%) |
| Pulses | 30 ms pulses on one group, and on a flow between two full groups | One group: 89 to 99%. **Shared flow at 20 ms: 78 to 86%** (3 of 3; before: 91 to 95%) |
| Hopping and long paths | Demand that moves every 0.15, 0.4 and 1.3 s, at 0 to 22 ms | At 22 ms: 85%, 93% and 93% (before: 32%, 58% and 83%). Moves every 0.15 s with no delay: just under 90% (before: 93%) |
| Thin even shares | Six mixes of sizes and trains, on 8 servers without a majority | 91% or more (before: 93%) |
| Stalling owners | One replica stalls for 16 to 300 ms, at periods of 0.15 to 1.3 s; all three stall | Mostly 93% or more; 89% when all stall for 50 ms in 800 (before: 90%). **86 to 89% for stalls once a second that follow an earlier one** (3 of 3; before: the same) |
| Order across a move | The find's script with 50,000 members, on one and two threads | No packet was overtaken |
| Shadow groups with threads | The find's script, with ceilings and moves; `explain` at five loads | None of 160,000 packets was lost. Drops were within 0.3 points of the ideal |
| Servers learn of new replicas | The find's script; two servers cut off together; a single allocator; allocators that keep their names | The first three came back. **With the old names at new addresses it stays alone** (2 of 2; before: the same) |
| TCP | `bench-tcp` with CUBIC, 4 servers and 100 Mbps, on each build in turn | One flow: 84 to 96 Mbps (before: 95 to 96; 5 runs), and 91 at 20 ms (before: 77 and 90). Eight: 94 to 96 (before: 93 to 96). **Beside a flood on another server: a median of 17% of the cap** (before: 34%; 9 runs) |

## The second fixes, at `f34b91a`

One run each, unless a count is given. "Before" is `4214c7f`.

| fix | tried | result |
| --- | --- | --- |
| Watch on next hops | Policy routing, a dead gateway over IPv4 and IPv6, lost carrier, firewalls, 16,000 packets a second, and a queue on the data link | With policy routing, a queue passes for a waiting knock and stops all traffic (2 of 2). If a firewall forbids the knock, traffic resumes, but the dead gateway goes unnoticed. The rest pass |
| Guard on changes of allocators | Growing to five, replacing two dead ones, shrinking to one and growing to three, with a server dead; the earlier `single` and `remedy` | No plain step was refused. `single` now exits with 4, but still leaves 60% of the cap, and advises the removal that it refused. `remedy` is still refused, now with advice |
| Reused allocator names | `learn.py names` | Passes |
| Ceilings in heavy edits | A move with 150,000 members | Passes |
| Reminders | A peer restarts during pauses of 1 and 3 s; ten starts of a server outside the roster and 15 quick restarts beside workers; the `waking` plan | No loss on the running server, and an exact bill. `waking` reached 101.4%, under the exception for lost reminders |
| The region's clock | Both earlier scripts; future records after a rolling restart; a server ahead of a paused region; a cold start with a server cut off | The earlier scripts and the cold start pass. A rolling restart lets one server move the clock 40 days (2 of 2). A server that drops booked records then forwards unbilled (5 of 5). Both are new |
| Paused servers' bills | `late` and `outage`; pauses just before an interval's end | The first two now leave a gap of 5 s, and the earlier interval stays too high, as documented. Pauses near the end leave no gap (4 of 4) |
| Missed names and servers | `full_misses.py`; `names_after_restart.py full` and `away` | Pass |
| Holds and tokens of workers | The `threads` plan; two full caps with two threads, three pairs | No breach of a cap or a hold. Many stalls of workers kept one cap under 90% for 7.7 s; earlier runs of that plan break the same rule. Pulses on a shared flow still give seconds of 82 to 87% at 20 ms, against 92 to 94% before (two pairs; the third was starved) |
| The floor | The `flapping` plan; moving demand, three pairs | `flapping` passes. Moves every 150 ms get 4 to 6 points less with no added delay, and mostly much more at 12 and 22 ms. Trains were not tested apart |

## The third fixes, at `d7fee17`

One run each, unless a count is given. "Before" is `f27e446`. Each bug's own file says what became of a find.

### Bills and `explain`

- **A start on a stuck disk.** A kill, a stop, an interval's end and a stuck newcomer all give exact bytes or a gap. A start in an interval's last second, or with a wall clock that is 0.45 s off, moves up to a second of bytes between intervals with no gap (2 of 2 each).
- **A stop or drain on a stuck disk.** No byte is lost, also across an interval's end and without a majority. A server that also started on that disk and is drained leaves a false gap of 2 s (3 of 3).
- **Another server's or region's telemetry.** A renamed directory is set aside, and a drained server brings nothing along, also after a kill, a restart, a dead replica or a stuck disk. It does if 0.2.0 drained it or its disk was full (2 of 2 each).
  New harm: a drained server that restarts and returns to its own region has erased its history. A region that is then created anew loses those bytes (14 of 14), in 3 runs with no gap.
- **Damaged books.** A flipped bit in a name's serial, in the index or in a sum from 0.2.0 is mended.
- **Sealing.** 430 intervals of 300 groups from 0f7d257, from the build before, or from both stayed the same in every answer, through kills, full disks and a wiped replica (5 runs). All books ended sealed. A replica that started on a full disk gave 503 until it had room.
- **Serials after a restore.** A group that is created before the restore now has a gap. One that had been deleted and created again is still billed wrongly with none, in a new region and after `--trust-disk` (2 of 2 each).
- **The region's clock and paused servers.** The clock holds across a rolling restart, a server that restarts ahead is billed exactly, and five kinds of pause across an interval's end bill nothing to the earlier interval.
- **`explain`.** Short bursts under the cap are `burst`, a starting server is named as missing, and a shadow group's real losses count as real. New harm: pulses of 1.6 times the cap that lie across the clock's seconds are blamed on the provider (2 of 2; also for a ceiling and a shadow group).
- **`status` and alerts.** A server's stuck or full disk is named within 12 s, and cleared when it is mended. Prometheus alerts on that, on a cut-off replica, on full replicas, on servers that are not ready and on packets that are too big. It stays silent without a fault.

### Replicas, the fleet and packets

| fix | tried | result |
| --- | --- | --- |
| A restarted replica catches up in memory | Full and stuck disks, by entries and by snapshot, then a second replica's death | No write was acknowledged on one disk (3 of 3 got 503). **Broken** if the disk fills gradually: the replica never installs a snapshot, and renews no leases (4 of 4 with a thin or late link). A disk that is stuck from the start keeps it from starting |
| The same, under random faults | Two runs of 150 s, with 1,593 writes | No stale read or passed cap. One run lost no write. The other could not be judged for that: telemetry filled the test's 40 MB disks, and a0 gave 503 |
| A leader replaces an unreadable snapshot | A flipped bit, a cut file and a removed one, with a lagging or wiped follower | Held in all three, also through a death or a restart of all |
| Records swap with a spare | An upgrade from 0f7d257, 80 kills under writes, garbage spares, full disks, and a cold start on them | Held in two runs: 7,765 writes, 3,030 on full disks. The last 300 of each read back, and no start lacked its record. Power cuts were not tried |
| A newcomer waits for its vote | Restarts, pauses, cuts, calling it off and mending the firewall | **Broken** by a pause, a cut or servers' restart of 1.2 to 2 s (5 of 5). It held otherwise |
| The watch on the next hop | Anycast, rules, marks, NAT, several paths, a busy link and stray datagrams | Six earlier cases pass; drops in its own queue are still billed, a known issue. **New harm:** strays to its source ports stop a sound server on a busy link (2 of 2) |
| Checksums that look undone | Ten orders of packets, over IPv4 and IPv6 | Held. Such a packet is still cut if its flow has had a small one of the kind, and no large finished one since |
| HTTP places | Floods from 20 to 200 hosts | A lone connection is safe. **New harm:** a caller with two at once loses one under a slow flood from 70 hosts |
| Exit codes | A lost answer, then a proxy's own answer | 403 gives 3. 301, 400, 404, 408, 413 and 200 still give 1 for a write that was made |

### The floor

All on real processes, on two or three cores of a busy host, with the builds in turn. "Before" is the build without the fixes. Figures are the lowest second, and of one run unless a count is given.

| fix | tried | result |
| --- | --- | --- |
| The strict cap | Random delays, pauses, partitions and owner stalls, on one and two threads; the floor runs below | Held: at most 100.2%. No hold past its bound, and no reordering |
| Pulses on a shared flow | 30 ms pulses twice a second between two full groups, at 0, 5 and 20 ms (3 runs) | 94% or more up to 5 ms (before: 82%). At 20 ms, **83, 89 and 99%** (before: 87, 84 and 88%). Pulses on an idle server gave 86% at 5 ms and 85% at 20 ms in the busiest run (before: 90 and 81%), and 92% or more in the others |
| Pulses beside a steady flow | 16 patterns of 20 to 300 ms, on one and two threads | 92% or more up to 6 ms. At 20 ms, 84 to 97% (before: 84 to 96%) |
| Moving demand | Moves every 150 to 800 ms, with delay, loss and owner stalls; 100 such groups; the majority killed after a move | Moves every 150 ms get 99% (before: 88%), and 100 groups take 37% of the owner's core (before: 30%). **A flow that has just moved after a short visit stops for 0.57 s when the majority dies** (6 of 6; before: under 20 ms) |
| Slices on long paths, and light addresses | Light addresses beside floods, at 0 to 22 ms and after stalls; shared flows under owner stalls | No difference that repeated. One run delayed light flows by 30 to 100 ms for 25 s; four more without added delay did not |
| Thin even shares | 16 mixes of sizes and trains, on 8 servers without a majority | Fifteen got 91% or more (before: 90%). Random trains of six with jumbo packets got 65% (before: 63%), a known issue |
| A crowded worker | 300 full groups; 200 on a control thread that is stopped for 27 ms in 30 | The first loses nothing in either build. In the second, flows under their caps lose 17 to 43% (before: 25 to 55%), and both builds recover |
| Stalling owners | The find's script; all three replicas stall, apart and together; a stalling owner beside far spares | The script gives 99% (before: 86%). The rest give 89 to 90% (before: 81 to 90%), and the office does not flap |
| TCP | `bench-tcp` with CUBIC, 4 servers and 100 Mbps | Downloads get 92 to 96 Mbps (before: 93 to 96). Beside a flood on another server, 51, **17** and 49% of the cap (before: 19, 20 and 20%). On the same server, 61, **34 and 31%** (before: 50, 33 and 24%) |

### Missed changes, wakes and holds, at `57c2af1`

**Catching up.** The find's script passes at 100.2% in 14 rounds (raise, shadow, member; cut, TCP, pause, a brief repair, one huge write), as does its random seed. So do deleted groups, removed ceilings, moved members, imports, large packets, two threads, the library and a replica on an old disk.
A source that is itself behind still gets an undone raise enforced: restarted replicas (141 to 190%), a lagging replica, an old answer in a paused server's socket, or one peer (400% until a repair).
New harm: a server drops all traffic while it applies a backlog, for 0.9 s after 1,000 writes with five servers on three cores. Under steady heavy writes, both builds had holes of 1.7 s or more on a saturated host.

**A woken server that one peer reaches.** With 16 or 40 servers, stops of 0.15 to 1 s and one or two threads: 100.2% in 7 of 7. The build before gave 102.5 to 105.1% in 3 of 3 with 40 servers.

**Reminders at a start.** A peer restarted during a stop of 0.2 or 1 s, or on an empty disk during one of 0.5 or 1 s: 100.2% in 4 of 4 (before: 105.7% at 0.2 s). A stop of 0.15 s gave 108.3%, probably within the documented 0.1 s after the start; that was not timed.
A peer that restarts again and again beside a server paused for 90 ms cost no lease and no uncapped packet.

**Stalls and doubt.** With one server's workers stopped for 200 ms in every 300, the longest hold fell from 338, 534 and 437 ms to 232, 216 and 314 ms there, and from up to 407 to 230 ms on the others. With stalls of 30 ms and small packets it rose from 152 to 276 ms (one run).
Under the longer stalls the poorest second was 75 to 88% (before: 66 to 88%). Five wall-clock steps a second cost nothing on loopback; a slow path was not tried. An idle server with 16 threads now uses 9.6% of a core, up from 3.8%.

### The answers to those finds, at `5b8e6be`

One run each, unless a count is given.

- **No reminders for a server that is awake.** A server was paused with all its clocks for 60 to 800 ms, beside one-way cuts, paused or restarted replicas and an outage's end, on paths of 0 to 55 ms each way. The fullest second was 100.4% in 156 trials with smooth traffic, and 100.5% in 160 with trains.
  Cut off from everybody, the known leak shows with the smooth traffic (123 to 130%, 4 of 4), and not with the trains.
- **A second snapshot on a bad disk.** A replica on a stuck or a full disk took two snapshots and kept leases going after another's death. No write was acknowledged on one disk, and a sample of the writes read back after a kill and a wiped peer (6 runs, 2 with both snapshots). A disk that fills gradually now catches up too.
- **The hop watch and HTTP places.** Strays cost nothing on one or two threads, and a dead hop is still found in about 2 s. Five floods from 9 to 200 hosts closed none of a caller's 440 connections.
- **The newcomer's vote.** It holds through pauses, 7 s cuts and 7 s absences of servers. It is still given if the leader restarts while the missed server is down (2 of 2). New harm: if that server dies, the join waits until it is drained, and `status` does not say why (2 of 2).
- **Exit codes.** A proxy's HTML after a lost answer gives 3 (7 of 7). Its JSON with `error.code`, or any object under 200, still gives 1 for a write that was made (6 of 6).
- **Bills.** They are exact after `--trust-disk` and a plain move. In a region that is created anew, a drained or re-added server is a gap. The drained one is not if the new allocators restart first (2 of 2; 1 of 3 if only one does), or if its peers were restarting during the drain (2 of 2).
  A group that was deleted and created again after the backup is still billed 0 with no gap; its bytes are under `#SERIAL`.
- **The pool.** Ten cases of 10 and 400 Mbps, with stalling or restarting allocators, moves every 150 to 400 ms and paths of up to 20 ms each way: at most 100.2%. The poorest second was 85% under stalls, and 57% with an allocator killed every 1.5 s.
- **A data plane's clock.** Epochs near both ends of 64 bits, and one that crosses zero: at most 100.1%, and exact bills. With faults, at 9 × 10^18: 100.1%, and gaps marked.
- **A server on trial.** A cordoned or drained one was never ready, also with 1.5 million members or with only peers to lend the table. With no node in reach it is ready after 3.04 s, as documented.

## The fourth fixes

Each tester was a model that had written none of the product, and ran it as separate processes. [The independent check](independent-check.md#the-check-of-e1862f2) has what the first three found.

### Raises, snapshots, moves and the floor, at `971ecf9`

**Withheld raises.** A server missed raises of a group, a ceiling, to `unlimited` and in reused slots, under eight kinds of partition and outage, and also with two threads, `even-shares` and on trial.
All were in force 2.5 s after the region was healthy (10 of 10), and `--wait` never named a server that withheld one.

**Snapshots.** The undone raise and shadow switch stay out of force (3 of 3, at most 100.2%). Tables were right after 10 rounds of moves, deletions, imports and restores during a slow snapshot, and 3 of random faults.
New harm: on a 20 Mbps link with 5 or more writes of 900 members a second, a cut in the snapshot waited for over 60 s, against 11 to 15 s before. Repeated delta requests flood the link, in both builds.

**Moves.** The three orders that stranded servers now end healthy, as do a swap of addresses and a move of every node. A second move of the allocators in the manual's order stops all traffic until two have moved (4 of 4), as does a move of every node, servers first.
With out-of-date files, a replaced server's old machine can now hold its lease while the successor is silent. The cap held.

**The floor.** 12 random flows between a full cap and another, 8 sets of thin flows after a flood, and 6 kills, pauses and stalls of the owner gave about the same figures on both builds, with no second over 100.2% where that was judged.
All ran on loopback with no added delay, and none showed the misses that the fixes answer.

### Packets, imports and clients, at `971ecf9`

**Full transmit queue.** With `pfifo`, `tbf`, macvlan and an egress rate limit, the bill equalled what arrived. With ICMP errors for half the packets, IPv6 and three threads, nothing was repeated and the server stayed ready. A few packets were reordered behind a queue on a veth, in the build before too.
New: with two next hops behind one full link, `/readyz` flaps (3 of 3). Behind a bridge, refused packets are still billed. Dead gateway, firewall, MTU and link events passed.

**Forwarding speed.** Three runs of each build with fixed and mixed sizes differed by up to 30% either way on shared cores, so they show nothing.

**BIG TCP.** Inner IPv6 with `gso_max_size` 524,280 arrived whole, with one and three threads and under a 20 Mbps cap. Inner IPv4 BIG TCP was not tried: this `ip` lacks `gso_ipv4_max_size`.

**Imports.** The three finds' scripts pass. In 12 imports and restores under random deletions and creations, the nine that finished had the counts of `changes`, no created group took an old serial, and replicas agreed. A refusal at the switch repeats under its key and leaves serials alone.
Logs and a snapshot that 0f7d257 stored in mid-import open with the same serials (3 of 3). New: a row of totals above the header is refused.

**Client and gateways.** `gateway.py` passes. Of 26 commands against 0f7d257's replicas, only `rollout` without a version fails (exit 2, "'newest' is not a whole number"; 1 run).
After a gateway's 200 with JSON, a saved `import` or `fleet cordon` still exits with 1. New: a gateway's 413 is repeated for 5 s and called "may or may not be saved".

**Health port, status page, draining server, small answers.** `child.py`, `page.py json200`, `draining_healthy.py` and `small.py` pass, once each. The lost `data` address and the link-local next hop still show.

**`explain`.** Of 17 patterns of pulses, on one to three servers, none under the cap was called `over_cap`, and each one over it had bytes under `over_cap`. Bulk TCP (cubic, BBR) on a full cap is mostly `over_cap`. A full queue is `not_sent`, and names the server.

### Bills, at `c1d4a0c`

- **Recoveries that billed low.** The earlier scripts pass (14 runs). Still low with no gap: `--trust-disk` when a server that is newer than the images has had a new disk (8 of 8; not new).
- **A returning replica's erased gap.** Fixed in all four variants. Ten random runs of fleet changes over 6 to 9 intervals, five of them across an upgrade from 0.2.0, found no wrong bill or needless gap.
- **A new region's false gaps.** Fixed. A server that is also restarted before the allocators start leaves a gap of 1 s (1 run).
- **A server from another region.** New harm: a server deletes its own region's records if 0.2.0 ran it last and the books lack its name, or if a region of 0.2.0 goes back to images of allocators that have all been replaced (6 of 6).
  Also new: one that is not found to have moved makes gaps for its old peers (4 of 4). Not new: dropped records still backdate a young region.
- **A reused name.** No gap if the machine starts before its addition, also after a restart or a crash, or with a replica away. If it loses its disk again before the addition, 8 to 9 s stay a gap (2 of 2).
- **Upgrade.** 0.2.0's usage stayed exact, with no gap, through an addition, drains, a re-addition, a wiped replica and a restore (2 runs), and in a region that was created anew (3 runs).
- **A lost data address.** Noticed over IPv4, IPv6 and with threads. Not noticed if the next hop is of the other family, or over IPv6 with `ip_nonlocal_bind`.
- **An import's versions.** Right on every replica, with writes meanwhile, a replica down, restarts and a restore.
- **A link-local next hop.** It returns with its interface, also with threads.
- **Remote checksum offload.** TCP and UDP arrived intact in six layouts, among them IPv6, jumbo frames with GRO, and a customer's own tunnel with and without the option.

### Early cuts and doubted tables, at `1305079`

**Early cuts.** On a 20 Mbps link under 5 to 20 writes a second, a missed cut binds in 6 to 9 s, where it had waited for over 60 s. No early cut outlasted a healthy region or hit a reused slot, and no server crashed, also with two threads.
New harm (3 of 3): until the catch-up ends, or through a second partition, it enforces a cap that was set together with `shadow`, the cut of a group that the address had left, and a cut that was undone.

**Requests for deltas.** 150 missed writes take 14 s and 33 MB at 20 Mbps, against 85 s and 258 MB. With a replica killed, paused, restarted or without TCP meanwhile, all were leased in 3 s at 100 Mbps, against 3 to 4 s (one run each).
Under 10 or more writes of 900 members a second, the link still fills, and the servers were not all leased in 60 s, on either build.

**A doubted first table.** Cold starts with 160,000 and 1.4 million members, and restarts beside a lone replica, were no slower (one run each).
New harm: a restarted server that hears a replica which is ahead, and cannot fetch from it, neither forwards nor pledges for as long as that lasts. With two such servers of five, the region forwarded nothing in 9 of 10 runs, and in 2 of 2 on a link busy with writes.

### The answers to those finds, at `ab919a8`

**A server drops its own records.** `trust old`, `anew books` and `migrated` are now exact (2 of 2 each). So are an upgrade, a move of the allocators' addresses, a server that is off while all are replaced, and a drained server that is added again (1 each).
It still drops them, with gaps, when 0.2.0's region goes back to images of allocators that this release never showed it, and when a drained server joins its region created anew on other addresses (2 of 2 each).

**Ghost gaps.** `ghosts` and `ghosts undrained` leave one gap of 2 to 3 s (2 of 2 each), and `move` none (1 of 1).
New harm: if a region is created anew on other addresses and its roster changes before the old servers start, they forget a lost peer. Half the bytes were billed, with no gap for that peer (3 of 3).

**A full link.** No 503 in 6 runs of 237 to 567 probes, with one or two next hops. The build at `971ecf9` had 37 in 358 on the same script.

**Gateways and imports.** Both scripts pass. No saved write exited with 1 in 28 cases of a 401, 403 or 413 after a 502, a 504 or the write's own answer.
One does if the gateway passes it on and answers 403 in its place (4 commands, 2 of 2, and on the build before). Totals and `#` lines above the header are skipped.

**A lost address.** Mixed families give 503, a sound server stays ready, and a link-local next hop follows its recreated interface (1 each). IPv6 with `ip_nonlocal_bind` stays ready, as the README says.

### The last answers, at `c30c937`

**Knowing a region by its peers.** `lost spare` (2 of 2) and `lost swap` have gaps for the lost peer, and `back late` and `back newcomer` are exact (1 each). `lost drained` still drops its records, as the README says.
New harm: three undrained servers that move together into a region of one leave gaps for their old peers in every interval (8 of 8). If 0.2.0 created both regions, they bill their old bytes there again (3 of 3).

**A start in the second of a stop.** A run on an empty disk that is then lost leaves a gap in 8 of 8 starts, against 0 of 8 just before. Quick restarts and drains showed no high bill, no new false gap and no slow stop.
On trial and on an old disk, that first second's bytes are still lost with no gap if no book asks before it ends (9 of 16 starts with paused allocators, 1 of 8 without; not new).

**Tests, by reading.** `StayingServerTest.*` and `OriginTest.ReplicasThatItKnew*` are as strict as before, and need the move to be so. No test has a minority of the peers known, so "any" in place of "most" would pass.
The 4 s click still fails without the page's guard. It would no longer notice a real press that fails to reach the guard, since `Browser::click` now triggers that itself.

**A doubted first table, at `732c7ff`.** With one to three servers restarted beside a replica that cannot deliver, traffic is back in full within 5 s (4 of 4). Under 20 writes a second, four of five servers forward (1 of 1).
New harm: when two such servers pledge, their peers take a switch to shadow that was undone, and pass 250% of a strict cap for 1 to 8 s (4 of 4; `c30c937` stops instead, 3 of 3).

**Early cuts, at `732c7ff`.** A cap that comes with `shadow` is no longer enforced (1 of 1). An undone cut and a moved address still bind until the catch-up ends, as the README says.

The first second's bytes are now a gap, the pledge in doubt was undone, and both tests were tightened.

A further tester, at `79514a8`, found the undone switch held (99%, 2 of 2) and the first second a gap (16 of 16), with no new harm. A feed that stalled for 3 s still lifted the cap, so the doubt's limit of 2 s was undone too. A lost second that is an interval's last is a known issue.

## The fixes after 0.3.0, from `b958c6e5` to `73603aa4`

A tester who wrote none of them ran real processes for an hour, on three cores of a busy machine. Each figure is one run unless it says otherwise.

### Found

| case | before | after the fix |
| --- | --- | --- |
| A group waits in a slow or stalled traffic class, and other packets from the same socket overtake it | 198% and 196% of a strict cap. 2.5 of 7.1 MB billed, with no gap | 100.0%, and exact bills |
| A batch of 250 traced datagrams, with the common `rmem_max` of 212,992 (in a unit test, as this machine allows 4 MiB) | Stamps overflowed the buffer, so sent datagrams were never confirmed for billing: 66 at 1,400 bytes each, and 225 at 9,000 | None |
| A planned restart while a slow queue holds an unlimited group's packets | 0.5 of 1.7 MB billed, with no gap | The same bytes, with a gap. Five restarts at 80 Mbps on a sound link left none |
| A resolver that fails half of its answers | 7 of 7 nodes exited, three with the code that systemd does not restart | None did |
| A narrow link is mended, behind a router that loses 70% of ICMP | Full packets were refused for 52 s, over both IP versions | 7 s, over IPv4 |
| A replica is away while a server's usage is adopted and that server is removed | A false gap for good, on that replica | None |
| A queue stalls, its traffic moves to another server, and then it empties | 110 to 112% of a strict cap in three runs | [Open](bugs/backlog-left-behind.md) |

An overtaken datagram had been written off after 20 ms. Now the socket's memory must also show that it is gone. One run suggested that this cost a tenth of a head-drop queue's throughput, but two more of each build, side by side, all gave 72 to 76 Mbps.
Traced datagrams now go in calls of about 64 KiB of kernel memory. What that costs was not measured.

The nodes exited for two reasons. They looked their names up again after waiting for them. And glibc reports "no address" if the question for IPv4 fails while that for IPv6 gets an empty answer.

### Seen and left

The [blocked probes](path-mtu.md#what-remains) and [both lost gaps](bugs/gaps-that-vanish-or-are-false.md) were fixed later. The [full control link](bugs/writes-fill-a-control-link.md) is open.

- A firewall that rejects MTU probes, with two servers behind one address: about half of the long packets are still sent into the narrow link, and both servers stay ready. The manual says to let probes through.
- Writes that fill one server's control link slow a bystander there. On a link of 20 Mbps its worst second was 50% of its cap (10% beside other runs), where 0.3.0 gave it nothing for 16 s. At 4 Mbps it was 20% and 0% in two runs, and in the second the server briefly lost its lease.
- Only a replica that heard a server knows what that server keeps aside. So the gap goes if every server is wiped before anything is adopted.
- A lost region that began within 5 s of its successor's founding is not taken for lost time, so its rosters mark no gaps.
- After a change to 4,000 ceilings, `explain` is right and takes 0.2 s, but prints 200 rows about other addresses above its summary.

### Not found

- **Bills.** A region created anew twice, from files of this release and of 0.3.0; adoption before the restore, and with nodes down; servers killed as they first met another region, and then moved back; lost books; trusted images; planned restarts in both orders. Apart from the cases above, each bill was exact or had a gap.
- **Writes.** 4 to 60 writers, with one server narrow, far or paused, with lossy paths, and through a replica that heard no server. Each new member was bound within 0.4 s of its answer. A paused server did not hold writes up.
- **Queues.** Five slowdowns and stalls in a row on four servers, `tbf`, and light servers behind a slow queue: at most 100.2%, with exact bills.
- **Neighbour discovery.** 8,000 advertisements a second from 37 tunnels, at a full ceiling on four servers: 100.2%. A quiet member got 59 of its 60 through; the missing one was not traced.
- **Explanations.** Pauses of all servers, overlapping pauses and three in a row; `--at` across four moves and a recreated name.
- **Earlier reproductions**, at `47037a6a`. Of 49 for billing, `explain`, the network, storage and operations, 45 pass as they are. Two wait for a recreated region to be healthy before its restore, and pass once they adopt its usage. One forges books, and passes once their checksums are seen to. One cannot set its scene on 0.3.0 either.

This kernel has no `netem` or `fq_codel`. ECMP got no case beyond those of `test_mtu.py`, and attached servers were not tried.

### The changed tests

One change was looser: the tests of adoption ignored any gap of the server `unknown`. They now bound it by the time for which the servers were off or starting.
The deleted tests of the heavy lane have successors in `BusyWriters.*` and `LargeChange.*`, and those of the address rules in `MovedServerTest.*`, `StayingServerTest.*` and `RegionCreatedAnewTest.*`.

## Attached servers, the early opening and shards

The tester had written none of this code. All ran on four shared cores, once each unless a count is given.

### Attached servers, from `56a23827` to `f35d5cc7`

A router in namespaces was judged by a capture on the far side, after segmentation.

| find | before | cause | after |
| --- | --- | --- | --- |
| IPv6 fragments with a hop-by-hop header pass an ingress cap | 313%, billed 0 | Fragments that the firewall makes anew name no incoming device, and only a fragment header in first place kept them from counting as the machine's own. It showed only while a capture ran, as the kernel otherwise reuses the old fragments | Billed exactly. The machine's own are now known by their socket, not by a source address that a sender can choose |
| A TAP is set down or deleted | 0% of a full cap, and still ready | Nobody watched the TAPs | The TAP is checked every 100 ms, and made anew |
| One group sends 1 Gbps of offloaded UDP in small segments | Another group, at half its cap, lost 36 and 46% | A cap's room on the way to the daemon counted packets, and the shared queue holds segments | It lost 0.6% |
| Offloaded UDP at two or three times a 200 Mbps cap | 26 to 61% of the cap | A shallow lane dropped 60 KB packets whole, although the daemon would have got them in segments | 99.1 and 99.8% |
| Another tcx program is put in front, and accepts packets | 307 and 309%, billed 0, and still ready | The server checks that its program is there, not that it is first | A [known issue](../docs/known-issues.md#attached-servers) |

These held, with at most 100.2% in a second and exact bills:

- Other fragments towards a member, jumbo frames, offloaded TCP with segments down to 128 bytes, and offloaded UDP with 808 bytes of IPv6 options.
- Fragments and offloads through destination NAT; a bridge, its port, a macvlan and its parent as the attached device.
- Eight cuts of a cap under three senders.
- Twelve runs of crashes and orderly restarts, alone or two in a row, some with a ceiling, once a crash's last traffic was billed.

Two attached servers under random pauses and kills of every node kept 100.2%, at 20 and 150 Mbps. That build did not yet bill a crash's last traffic, and its bills were 1.2 and 1.6% low.

Two known issues multiply. A member's fragments over a full cap, through a firewall that reassembles them, were billed 12 to 13 times what arrived.

Not traced: one run lost a second of traffic while its only allocator lost its mandate, on a busy host. TCP with 808 bytes of IPv6 options stalled, also when no packet went to the daemon. VLAN devices were not tried, as the kernel lacks them.

A wrong alarm: two servers seemed to pass 253%. The parent of their macvlans had answered ARP, so the traffic came in at a device that was not attached.

### The early opening, at `c6fcfd5d`

The lab played 19 scenarios on 4 to 18 real servers, with four or seven faults each. Up to four of nine servers were cut off with the owner, and went on flooding. Other faults were one-way cuts, slow paths,
two takeovers in a row, a restarted replica, a server that was removed and added meanwhile, and pauses in which all clocks stood still.

**No second held over 100.2%.** Three of the runs were invalid, as the harness could not keep up. Eight more on the branch before its merge gave the same, with two invalid.

To see whether this could find a leak, a build withheld nothing for silent servers. It passed a scenario with one silent server of four, and gave 105.5% with four of nine, where the real build gave 100.1%. Twelve of the 19 then used three or four of nine.

**The opening does widen [a known leak](../docs/promises.md#where-a-strict-cap-is-exceeded).** Four of nine servers and the owner were paused with all their clocks, and woke cut off from the rest:

| pause | before the opening (`03e72b42`) | with it |
| --- | --- | --- |
| about 0.15 s | 101.5%, in an invalid run | 104.2% |
| about 0.35 s | 102.3% | 106.5% |

The limits on reminders were only read. They bind in rosters far larger than these.

### Shards

With the random planner, 364 new `storms` and `ceilings` schedules passed, with at most 100.2%. They had 2, 3 or 5 shards and up to three workers, some with stalls. The seeds begin at 77100000, on the opening's branch, and at 77200000 after its merge.
