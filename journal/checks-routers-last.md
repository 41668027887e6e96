# The last check of attached routers

A tester (a model) that wrote none of the code tried to break the changes since `7a1c2e54`, on real processes in network namespaces. *Old* is a build from before them.
Old and new ran side by side on four shared cores, at a load of 45 to 90 on 32, so floors are only compared. Stolen time was not recorded for each run. Each region had one server and one allocator.

## What broke

| find | measured | now |
| --- | --- | --- |
| [The surcharge of a late look](bugs/router-passed-its-cap-in-ci.md) took a shaper's only class for the whole device, and let the router's own backlog age | A cap at 40% got a tenth to a third. Old lost nothing | Mended, and played again: 98 to 100% |
| [A second wait](bugs/second-wait-passes-the-first-cap.md) still passes the source's cap under masquerading, after a second stall of the allocator, and in an outage | 119, 115 and 105%. Old is alike in the first and the last | **Open**, with expected failures |
| The new test of second waits asked for order between two flows | It failed in 1 of 28 runs with nodes stopped at random for up to 0.12 s | Mended |
| `NewPlace.ABackupBringsTheBillBack*` had its interval left out by the restore | 1 of 36 runs with nodes stopped for up to 0.25 s, and 0 of 52 without | It now founds the new region 6 s after the backup, and passed 130 of 130 such runs. The cause is by reading: a record can be 5 s ahead |
| The customer's table of operations lacked the two for usage in backups | By reading | Mended |
| If either process stands still in the tens of milliseconds of a reload's handover, nothing takes over | No traffic and no answer for the 5 s that were watched. Old is alike | **Open**, with no test |
| [One host that keeps opening connections, each with 2,000 requests whose answers it does not read](bugs/idle-connections-lock-out.md), starves another host's probes | `/readyz` took over 0.5 s for nearly all 10 s. Old is alike | **Open**, with no test |
| A reload still fails `/readyz` if `health` changes, or to and from 0.5.0 | Up to 0.2 s | The manual says so |

## What held

| tried | result |
| --- | --- |
| A full source turns to an idle member while the allocator is paused for up to 0.28 s: caps of 2, 20 and 100 Mbps, ceilings, destination NAT, XDP | At most 100.7%. Old had up to 120%; it did not run at XDP |
| The same with two uplinks, a paused daemon, a takeover, and a destination whose cap is raised | At most 100.0% |
| What that costs, with UDP, TCP and a flooded destination | Within 1% of old, and 2% beside the flood |
| A whole device stalls within one late look, for 0.3 to 4 s | At most 100.0%. Old had up to 319% |
| A late look or a paused daemon with `pfifo_fast`, `mq`, `tbf` and `htb`; thin flows and idle queues | As old, but for one paused second of 76% against 83% |
| `test_keeps_the_cap_behind_the_queue_of_a_lower_device`, 12 times on each of two commits | New had 91 to 100%, and old 89 to 100% |
| Reloads: 12 in a row, three at once, to 0.5.0 and back, other health addresses, and either process killed or stopped in the middle | Caps held, and bills were exact. Once all three at once failed, and nothing changed |
| `/readyz` while nothing is forwarded | It passed for at most 1.5 s, with the allocator paused in a reload: each process has its own second |
| Floods of slow and of pipelined requests on the health port | No process was killed |
| Wrong MTUs on the first control network, either way, and with the second down or narrow | Named within 8.2 s, and no lease was lost. Old named none. An MTU that both ends know is no failure |
| TCP at 20 to 1,000 Mbps while its thread stalls | Caps held, bills were exact, and no packet waited over 0.23 s. It resent 9 to 64% less than old, in one run each |
| A relay that is paused 41 times | Its threads end with the niceness that they had |
| The three recipes of `platforms.md` and its last commands; BIRD and FRR as shipped, on an attached server | They work. In 12 reloads and 3 takeovers no route was withdrawn. Old withdrew 7 and 4 |

One of about 20 closely probed reloads cut a probe that the old process had accepted. `tidegate-frr` asks twice, but `tidegate-bird` would withdraw its routes for 0.2 s.

**Not tried:** `fq` and `fq_codel`, which this kernel lacks, the systemd units, and several servers.

## The changed tests

| test | verdict |
| --- | --- |
| `test_known_issue_and_if_the_queue_holds_*` | The same bound, with a second class that flows. Its old scene, made harder, is a plain test |
| `test_keeps_it_too_if_that_wait_*` | As strict. Its shaper gained an idle class |
| `test_packets_that_have_waited_for_the_destination_*` | It lost the order between two flows, which nothing promises. The cap and the floor stand |
| `CustomerTest.ItExpiresDiesWithItsGroup*`, `NewPlace.ARestoredRegion*` | As strict |
| `NewPlace.ABackupBringsTheBillBack*` | The same assertions, in an easier scene: no test founds a region in the second of its backup. This reader proposed that change, and that of the order above |
| `Quotas.AGroupThatAnImportBringsBack*`, `ReleasedRegion.*`, `OldSplit.*`, `SessionStory.TheAloneRateRises*` | Stricter: the same checks or their present form, and more |
| `BadDisk.*`, the observers' tests, `verdicts_test.cpp`, the second checker's judge | Moved or renamed. A comparison of their sorted lines shows no check gone |
| The tests of concentrators and of level 1 | Gone with their code |
| `OtherVersion.*`, `TransportTest.RefusesFramesOfAnotherVersion*` | A frame of another version is still refused, and tested. **A weaker promise:** `status` no longer names its sender |
| Every fifth random seed | It plays level 2. So no random schedule plays the first seconds of a region that starts on files of level 1 |

The other new tests on real processes did not fail: 34 runs of the stalled device, 12 of the hung health port, 6 of the long checks, and 198 of those for customers, quotas, backups and a relay's priority, half of them with random stops.
