# A shorter CI that checks as much

At 5a666d1 `.ci/run` took about 25 minutes on 32 cores, of which ctest took 534 s. All figures here are from one shared 32-core machine.

## Lint

clang-tidy 19 matches every check against the system's headers, and then throws the findings away. Parsing is an eighth of its time.

| CPU seconds | `policy/fairness.cpp` | `cluster/fault_test.cpp` | `daemon/relay/data_port.cpp` |
| --- | --- | --- | --- |
| 19, with its profiler on | 28.5 | 25.4 | 36.6 |
| 19, with one trivial check | 3.3 | 3.1 | 4.2 |
| **22, which skips those headers** | 5.2 | 5.3 | 7.3 |

The whole tree takes 2,400 CPU seconds with 22, which Debian 12 has. Linting each component as one file was not built: names in anonymous namespaces would clash, and some checks see only a main file.

## Tests

The suites on real processes mostly wait, so they run in gtest's shards: 187 s for all tests, on a busy machine. On two cores they take 667 s.
A list of cases read from the sources would balance better, but can miss a case in silence. The longest shard, 105 s, waits for Prometheus's shipped alert rules.

Side by side, tests can take each other's ports. Several chose a free port, let it go, and gave it to a program later. They now hold it (`tests/cluster/unused_address.h`).

## Left alone

- The simulator's profile is flat, with no function above 3.1%. A schedule of storms takes 0.8 CPU seconds.
- Precompiled headers were not tried. They need ccache's checks loosened, clang-tidy cannot read GCC's, and they hide missing includes.

## A CI that can be trusted

Release 0.5.0 passed `.ci/run` at its fifth try, after four different tests had failed. Hundreds of cases timed packets at once, on any core, and shared the kernel's one lock on devices. The script stopped at its first failure and linted last, so each try showed one fault.

| change | why |
| --- | --- |
| ctest pins every test to cores of its own | `PROCESSORS` only counted cores. A daemon still waited behind a simulator on the same one. `PROCESSOR_AFFINITY` needs no code of ours |
| A suite can be marked `MANY_DEVICES`, and then runs apart from the other network suites | One clean-up once held the lock for 2.6 s |
| `tests/network/host.py` reads stolen time and other programs' time on the suite's cores | A floor that is missed then is reported as invalid. The test goes on, so its cap and its bill are still judged |
| The BPF programs' verdicts are tested on single packets, and a cap's events on a fake clock | Neither needs real time |
| One table of layouts replaced many suites of the old router | See [the changed tests](changed-tests.md#with-ports) |
| Every stage runs, lint first | One run shows all faults |

The changes were made together, so their gains were not measured apart.

| weighed | why not |
| --- | --- |
| Run a failed case again | The lock's 153% was a real bug, which a second try would have hidden |
| Take the suite's own wait for a core as the sign of starvation | The product's own load would excuse it |
| A virtual machine for each suite | There is only software emulation here, in which floors fall to a quarter |

| full run | result |
| --- | --- |
| `956e4d0b`, beside other work, 32 minutes | Two findings of lint, two stale safety rules, and one test of ports that had been mended meanwhile. Storms seed 3910 showed that [a fix stopped traffic](bugs/second-disk-outruns-sponsor.md) |
| `afc0492f` | One test of 96 failed, for [a wrong bill](bugs/opening-port-bills-the-barriers-drops.md) |
| `b76859cd`, beside the last run's simulations | `test_both_ends_pay_for_what_nat_*` billed the source for two packets more than arrived. The source [was billed before the second cap](bugs/source-is-billed-before-the-second-cap.md) had decided. A second test showed [a loss that came with ports](bugs/two-small-caps-lose-behind-a-queue.md) |

**What failed.** The new module had the name of one of the second checker's, which then could not start. A tester found that an hour later.

**A start can wait for every core.** While a benchmark loaded 1.5 million elements into nftables in one step, one core ran no kernel worker for minutes. Every node that started meanwhile hung in `MADV_COLLAPSE`, which waits for all cores. It was called for each library, and is now called only for code that can fill a huge page. The path `nftables` of `scripts/bench-attached` still loads in one step, so run it alone.

**Not done.** The monitor's glue is still tested on real processes, outside the simulator. A starved second excuses any floor of the next 15 s.

## With the standby, the wire and plans

| run | result |
| --- | --- |
| `c63cac91`, stopped after lint | Six findings, one of them a fuzz target that no longer compiled |
| `8d39909b`, without lint and seeds, beside testers and builds | All network suites passed. Two lab runs were invalid, as their harness lost 0.25 and 1.2% of its packets. The record of formats lacked a constant. Three simulated floors were missed by under 3 points, each in one seed: see [late nodes](late-nodes.md) |
| `447c5c48`, stopped in its seeds | Lint and both demos passed, and 93 tests of 97. One lab run was invalid, as its harness lost 0.24%. [A shard's move](bugs/owner-change-floor.md#shards-that-move-with-no-fault) missed a floor. A fix of events broke a seed, and was undone. One test of a router's queues never saw its bystander reach 75%: that is not traced, and three more runs passed |

Each author had run some hundreds of seeds and their own tests, but not all of `sim_test`, which takes minutes. The three misses showed only there.

The second checker's `outages` part broke once on a starved host, with a hold of 0.35 s and safe shares of 89.6%. It was not run again, nor traced. The package `tidegate-wire` has not been built, and its unit has not run.

## Two failures that were the host's

**The bystander under 75%.** The test's senders are threads that make up for at most 10 ms of delay, so a host that takes their core also takes their traffic. That wait was a floor, but stood outside `floor()`.

| the suite's cores | the bystander was offered, of its cap | it got, while the class stalled |
| --- | --- | --- |
| two, beside compilers | 103 to 117% | 82 to 88% in its best second, in five runs |
| one, beside compilers | 90 to 108% | 75 to 80%, after up to 9 s, in three |
| one, taken for 60 ms of every 105 by a real-time process | 57% | 54% on most seconds, and the test failed as in CI |

The failed run of CI has no such figures, but another suite in it measured 0.47 s stolen from a core's second. The wait is now a floor, so the last row is invalid, and its cap is still judged. Three ordinary busy loops on the core did not make it fail.

**Invalid lab runs.** The lab calls a run invalid if its own senders or sinks lose 0.1%, and its tests failed then. They now measure stolen time, and skip such a run only if a core lost a tenth of some second. The lab gives an exceeded cap or a crash the exit code 1 even in such a run, which still fails.
One test under a real-time process failed with the true `/proc/stat`, and was skipped with a made-up one that showed stolen time. A floor that is missed in a valid run still fails too. Other programs' time is no excuse there, as these tests have no PID namespace by which to tell it from the nodes'.

## With keys, two networks and quotas

CI had refused `4cbc3535` for three seeds and one test of the wire. So the order of a small region's messages was frozen after [one change](moving-shards.md), and the fixed seeds were
played once on that. All passed. Each later change then had to leave the count of steps in some storms the same, which takes half a minute to check, and not ten minutes of 32 cores.

The tests first ran whole on `c076d366`, beside other work, and three suites of 102 failed:

| test | cause |
| --- | --- |
| Two of `admin`, and `OtherVersion.*` | They had not followed new routes, a new policy and a new format's number |
| A bill after a successor's crash | [A real loss](bugs/quick-reload-loses-bytes.md), which earlier runs had missed by luck |

Lint found two more. `ChangingListTest.*` had [failed before that](bugs/changing-list-lacks-entries.md#a-deletion-that-is-not-marked-yet), under load.

Two runs of the second checker on a loaded machine broke a floor: `nodes` on seven caps in one second, and `outages` on a safe share, with 79 and 87%. Neither was traced.
A second reader found that `SKIP_IF_STARVED` is met by one second of 10% stolen time on one core, which a busy host nearly always has. It skips only runs that the lab calls invalid.

The whole of `.ci/run` then ran on `5318af85`, and **failed** in two of 102 suites, each for [a cap that was passed](bugs/router-passed-its-cap-in-ci.md). One floor of the standby's suite was invalid for stolen time.

## The last failures, traced

CI refused `7a1c2e54` for one test, and the run before had failed two others. All three were the product's faults, and none was noise.

| test | cause | what found it |
| --- | --- | --- |
| The standby's routes | [A reload failed `/readyz`](bugs/reload-withdraws-routes.md), every time | Reading the floor that had been called invalid |
| 102% between two members | [A wait for the second cap](bugs/second-wait-passes-the-first-cap.md) | Reading the packet's path, and pausing the allocator |
| 113% in a layout | [A stall during a wait for Linux's lock](bugs/router-passed-its-cap-in-ci.md) | A private lock that stood in for Linux's |

Forty plain reruns had shown neither leak. Making the suspected condition showed each within minutes. A tester also stopped the nodes at random under every new test, and [found two](changed-tests.md#two-new-tests-that-could-fail-by-timing) that could fail by timing.
One run of a changed test proves little: one that failed two times in three had passed its first.

`scripts/test` now repeats the failures at its end, as the nodes' logs had buried them. On `2605a7d5`, lint passed, and so did all 102 suites on 18 cores beside other work, with no invalid floor.
