# The final check of 0.6.0

The checker was a model that wrote none of the product. It had four cores of a busy 32-core virtual machine, and two more for the long run. It mended two of its finds itself,
and wrote `tests/promises/scenes.py`.

**No run passed a cap beyond what a policy waives, lost a change, or had a wrong bill.**

| found | state |
| --- | --- |
| [A server that was removed and added again lost each allocator that restarted](bugs/added-server-loses-restarted-allocator.md), and then its lease. New since 0.5.0 | Fixed in `071f019a` |
| [The second checker made allocators spin](bugs/checker-made-threads-spin.md) | Fixed in the checker |
| [A reload loses packets, and some takeovers pass 20 ms](bugs/takeovers-miss-their-bound.md) | Open |
| [A packet between two members of a router waits for over 300 ms](bugs/two-waits-pass-the-longest-hold.md) | Open |
| [An even share had a second of 88.9%](bugs/even-share-repeats-its-first-burst.md) | Open |
| Two types were both `tidegate::Token`. Two named `Plan` crash 0.2.0 and 0.3.0 if they are built without optimisation | Gone from `src` by `538459d5`. `tests/admin` still has a second `tidegate::Answer` |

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

## Runs under faults

Each is `python3 tests/promises OUT` with these options and its seed. A scene is `tests/promises/scenes.py SCENE OUT`. They had `--light`, unless they say *full*. A full run fills four cores, as the checker wants eight.
*Starved* means that the checker's own rule put every miss down to the host. Stolen time is the mean over the run.

### On the last code

These are on `071f019a`, but for the first three, on `2605a7d5`, which lacks only that fix. Until the wire's run, clang-tidy shared the cores.

| run | servers | seed | stolen | result |
| --- | --- | --- | --- | --- |
| `--scripted nodes`, full, ten cores | 8 relays | 60110 | 0.1% | Held, with a floor of 94% |
| `--scripted outages`, full, ten cores | 8 relays | 60111 | 0.0% | Held, but for the known thin shares |
| `--upgrade-from` the real 0.5.0, `--attached` | tcx, XDP, relay | 60130 | 0.1% | Held: forwards, back, and forwards to `finish` |
| `--scripted daemons` | tcx, XDP, relay | 60131 | 0.3% | **Broke:** a reload lost 20 packets, and takeovers took 23 to 35 ms |
| `--seconds 120` | 8 relays | 60125 | 0.0% | **Broke:** one second of 88 to 89% on six caps, as an allocator's path lost 1% and servers waited 0.4 s for a core. The lost lease is gone |
| scene `networks` | tcx, XDP, relay | 60132 | 0.0% | Held, with a floor of 95% |
| scene `even-shares` | two of each | 60133 | 0.1% | Within the policy: see below. The checker failed to send 0.14% of its packets |
| scene `wire`, `--scripted nodes` | 2 wires, relay | 60134 | 0.9% | Held |
| scene `library`, `--scripted outages` | 6 libraries | 60135 | 0.7% | Held |
| `--scripted nodes --attached` | tcx, XDP, relay | 60136 | 0.5% | Held |
| `--scripted zones --attached` | tcx, XDP, relay | 60137 | 0.1% | **Broke:** one second of 89.8%, not starved. A cut-off server had left that cap a random demand of just its rate, in which a burst lost packets and a lull followed. The judge was left as it is |
| `--upgrade-from` the real 0.5.0, `--attached` | tcx, XDP, relay | 60140 | 0.1% | Held |
| `--scripted outages --attached` | tcx, XDP, relay | 60139 | 0.6% | Held |

**`nodes` and `outages` hold when they have cores.** The same two seeds on four cores missed floors in the table below.

### A router's failures

| fault | what the packets showed |
| --- | --- |
| The daemon is killed, or paused for 2 s | The standby takes over, mostly within 10 ms, but [not always within 20](bugs/takeovers-miss-their-bound.md). Readiness stays, and the bill has no gap |
| It cannot start again | The standby goes on alone. With no process at all, under `even-shares`, 94 to 98% of the first second's packets in no group pass, and then all. Capped traffic stops for 1 s, and then has about 96% of cap ÷ N |
| One of two control networks is down for 30 s | Every promise held, and no packet in no group was lost |
| The only one is, under `even-shares` | All packets in no group pass. A full cap has seconds of 57 and 78%, and then 99%. Its fullest has 100.2% |
| A server restarts during that | A router stops for about 1.7 s, and a relay for about 2.3 s, which includes 0.5 s of being down. Then each has its share from its own disk |

With two of six routers on their kernels alone, steady caps had up to 132.8%, where the policy allows 133%. Caps that were halved meanwhile had up to 165%, which it waives too. No blocked byte passed.
Under `keep-slices`, steady caps had up to 112% with no network, and 142% with two such routers.

### Earlier

| commit | run | servers | seed | stolen | result |
| --- | --- | --- | --- | --- | --- |
| `7a1c2e54` | `nodes`, `outages`, `daemons`, full, beside a compiler | 8, 8, 6 | 60101 to 60103 | 0.2% | Invalid, invalid and broke: floors down to 34%, and takeovers of 0.4 s |
| | `nodes`, full | 8 | 60110 | 0.0% | Starved, down to 50% |
| | `outages`, full | 8 | 60111 | 0.1% | **Broke:** 88.2% once, as a server waited 847 ms for a core |
| | `daemons` | 6, 3 | 60105, 60112 | 0.1% | **Broke,** as above |
| | scene `even-shares` | 6 | 60104 | 0.1% | As above, and a hold of 331 ms beside a compiler |
| | scene `networks` | 6 | 60106 | 0.1% | Void: its first form gave both networks one subnet, so no write was saved |
| | scene `networks` | 3 | 60109 | 0.1% | **Broke:** a takeover of 36 ms |
| | scenes `wire` and `library`, `nodes` | 3, 6 | 60107, 60108 | 0.5% | Held |
| | The upgrade, `--attached` | 3 | 60113 | 0.2% | Held |
| `3b5ce13c` | `nodes`, `outages`, `paths`, full | 4 | 60114, 60115, 60121 | 0.1% | Starved: 70%, 88%, and one lost packet |
| | `nodes` | 8 | 60122 | 0.8% | Held |
| | scene `keep-slices` | 6 | 60116 | 0.1% | As above, and one starved second of 89.8% |
| | `nodes`, `outages`, `--attached` | 3 | 60117, 60118 | 0.2%, 1.1% | Held |
| | `zones`, `--attached` | 6 | 60119 | 0.6% | **Broke:** a hold of 322 ms |
| | `fleet`, `--attached` | 6 | 60120 | 0.3% | **Broke:** a hold of 347 ms, and floors down to 70% during the large writes, as servers waited over 1 s for a core |
| `538459d5` | `nodes`, `outages`, full, with the mended clocks | 8 | 60110, 60111 | 0.2% | Starved: 72 and 84% |
| | The upgrade, full | 4 | 60124 | 0.2% | **Broke:** 88.4% once, as a server waited 698 ms for a core. Starved down to 71% |
| `54a09553` | The upgrade | 4 | 60124 | 4.7% | Held |
| | scene `wire`, `outages` | 3 | 60126 | 0.9% | Held |
| | `--seconds 120` | 8 | 60125 | 2.1% | **Broke:** a healthy server had no lease for 8 s |
| | `fleet`, `paths` | 4, 8 | 60127, 60128 | 4.0% | Held |

**Not tried:** real cards, systemd, separate hosts, TCP under faults, and more than eight servers with the second checker.

## Old data

All five releases have fixtures: `release-0.1.0-final` with `telemetry-v1`, and `release-0.2.0` to `release-0.5.0`. Each commit was built again, 0.2.0 and 0.3.0 with one `Plan` renamed, and ran a region with 500 groups and traffic.
The databases that it wrote have the same schemas as its fixture, and no two releases' telemetry has the same. That cannot tell a commit from its neighbours.

Every node was then killed, and `071f019a` started on those disks. For all five, the export was the same, the bill exact before and after more traffic, and `upgrade finish` reached level 3. Each backup, and each fixture's, restored into a new region.

## The packages

Both packages of `071f019a` were installed with `apt` in an overlay of the root that had no checkout. As the user `tidegate`, 50 Mbps through eight servers gave 19.6 to 19.9 under a cap of 20, and `tidegate-demo` held.
The example forwarder built against the library. One test of the wire and one of the standby passed with the installed programs, and both packages were removed. The units pass `systemd-analyze verify`, but were not started.

## The testers' scripts

All ran once, most on `7a1c2e54` and the floors on `3b5ce13c`, from a copy. None shows a new bug. On `54a09553`, 81 finds and 24 reproductions of leaks and bills ran again, with the same results.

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

It ran on `3b5ce13c`. **It ended after 80 minutes, with exit code 1:** 24 of 37 pieces held, among them the last 13. The fullest strict second had 100.13%, and 0.44% of its cores' time was stolen.
Pieces are named by the last two digits of their seeds.

| piece | result | stolen | cause |
| --- | --- | --- | --- |
| 10 to 12 | Held | 0.8% at most | |
| 13 to 18 | Floors of 60 to 87%, and in one piece long holds | 0.02% at most | The checker: [its stopped clocks made each allocator spin](bugs/checker-made-threads-spin.md), and the two cores had no idle time |
| 19 | A safe share of 88.9% | 0.3% | [A new bug](bugs/even-share-repeats-its-first-burst.md). It also had floors of 89%, while nodes waited 425 and 610 ms for a core |
| 24, 28, 31, 32 | Invalid: floors of 82 to 89.8% | 1.4% at most | Servers waited 310 to 840 ms of that second for a core. Two of them came just after nodes had restarted |
| 27 | A ceiling had 89.8% | 1.3%, and 6% in that second | A server waited 247 ms for a core, and packets in no group took 64 ms |
| 33 | Invalid: holds of 302 ms | 1.2% | All allocators had just woken, and a server waited 186 ms for a core |
| The others | Held | 2.1% at most | |

**The run was touched once.** There was no time to start again. So 9 s into piece 19, the three spinning threads were moved to another core, and nodes that started later got the mended library. The two cores were then 20 to 30% idle.

**Memory** passed the run's check of 2% a quarter, but is not quite flat. From minute 61 to minute 80, the servers that never restart grew by 0.2 to 0.8 MB, to between 48 and 50, and the two such allocators by 0.1 and 0.7 MB, to 198.
Between minutes 18 and 20, the four servers that never restart each grew by 2 to 6 MB at once. That was the first piece in which no server reached an allocator, so that all held their packets for the longest time.
Later outages added nothing, so it is probably the queues' high-water mark, like [the step in an earlier run](independent-check.md#eighty-minutes-on-d52105c2).

**Later commits** that change leases, shards or the packet path, and so are not in this run: `ec0a76f9`, `339b2897`, `981e3524`, `4c149c0e`, `f9d06c1e`, `ed06fa56`, `e8323c11`, `783927b0` and `071f019a`.
`git log 3b5ce13c.. -- src` has the others.
