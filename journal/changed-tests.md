# A review of changed tests

A model that wrote none of the changes read every removed or changed line of a test, a judge, a script and a safety rule from 4214c7f to 4d0a4fa.
Where a scene or a check had been replaced, it ran the old one on the new code.

## Looser, or claiming too much

| test | what had changed | the old form, or other seeds | now |
| --- | --- | --- | --- |
| `EvenLongPaths.CarryDemandThatHops` | It became a plain test, and its issue left the README | At 400 Mbps the flow still gets [55%](bugs/hopping-demand.md) | `FloorKnownIssue.DenseDemandThatHops*`, and a row |
| `ScriptedThinShares.CarryMixedSizesInEverySecond` | It became a plain test on one seed | 10 of 20 other seeds have a second of 89.7% | `FloorKnownIssue.MixedSizesOnEvenShares` |
| The seeds of pulses, and of two full caps | They became plain tests, and their issues left the README | 6 and 2 of 1,000 new seeds miss the floor | `FloorKnownIssue.Rare*`, and two rows |
| The wake with one cut-off peer | Another fleet, path and stop | Passes, as do 96 pairs of a seed and a length of stop | `ScriptedWakeOnAShortPath.*` |
| The server that starts before a new leader | One allocator stays up at first | Passes | `OtherHistory.SoDoesOneThatStarts*` |
| Two books that each alone heard a server | Other links are cut | Passes | `MergingTest.SoTheyDoIfTheOtherReplicas*` |
| `MergingTest.*` | The replicas stay apart for 20 s more | Each passes | `MergingTest.SoTheyDoIfTheyMeetAtOnce` |
| `LostRunTest.InARegionThatIsCreatedAnew*` | The first statements expire, and 90 s of gap do for 100 | Passes | `LostRunTest.ThatGapIsWhole*` |
| `FloorOfTwoFullCaps.HoldsThoughTheirSharedFlowPulses` | The emptiest second took the place of the mean, and a miss in the first 4 s was let pass | Passes | It checks both |
| `FloorKnownIssue.RarePatternsOfPulses` | Other seeds, after a fix | The first four pass | They are a plain test |
| `NeverHolding.OrNotAGroupGetsItsFloor*` | Another workload | Passes | `NeverHolding.OrNotAGroupOfManyFlows*` |

## Rightly replaced

These old forms fail, because each asserts a step that a fix has made needless. Their scenes are played again, and judged by what that step protected.

| test | the old form asserts | its scene now shows |
| --- | --- | --- |
| `OrderlyStopTest.TheNextProcessSavesNothing*` | A wait of five minutes though every witness answers, which was [the bug](bugs/cold-start-waits-for-sponsor.md) | No copy of the disk is believed afterwards: `OrderlyStopTest.ACopy*Revoked` and `OrderlyStopTest.NorByTheSponsorAlone*` |
| `OrderlyStopTest.ACopyOfTheDiskIsNotBelievedOnceAProcessHasRun` | A process uses its sponsor's word though the zone is back | It is current within the same 1 s, and no copy is believed: `OrderlyStopTest.NorOnceOneHasRun*` |
| `LoneHearerTest.AReplicaStays*` | A replica may not go, though the others now take its spares | It goes, and the bill is exact: `LoneHearerTest.OneWhoseSpares*` |

## As strict, or stricter

| change | verdict |
| --- | --- |
| The auditor scores even shares under slighter overload; background threads' waits excuse no hold | Stricter |
| The shapes owe a quiet address its floor 1 s sooner, and a thin cap its floor beside a stalling replica | Stricter |
| `FloorKnownIssue` tests of lossy paths, a stalling owner and one owner after another became plain tests | Same scenes, seeds and limits. 1,000 new seeds of a stalling replica, 200 of a quiet address and 60 of the lossy paths miss nothing |
| The expected failure for two full caps on a long path has another scene | The old scene is a plain test, and the README names what is left |
| The missed server must get no bill; the unheard run's gap is still 99 s | Stricter; as strict |
| `ArpLimiter.*` has a fixed key, and exact rates | Stricter. It passes with 100 other keys |
| Simulated servers send late packets that have no cap; short detours keep their order; the fake roster is sorted | As strict: each follows the product |
| `PausedLibrary.*`, the withdrawal of a server without a route, `LateSilenceAtLoad.*`, `FleetChangesTest`, `CrowdedWorker.*`, the jumbo packets between two pools | Stricter, or more cases |
| `Slips.AReplacementOutlastsAnElection`, `Worker.TellsWhichPacketsNeedNoDeadline`, `Allowance.NoWindow*`, and helpers that gained a parameter | The same checks |
| Six safety rules have another edit or another test | `scripts/remove-rules` catches each, and five more whose tests or code had changed |

## The third round

Another model that wrote none of the changes did the same for the changes since f27e446.

### Looser, and restored

| test | what had changed | the old form | now |
| --- | --- | --- | --- |
| `FloorKnownIssue.DenseDemandThatHopsOnALongPath` | It became a plain test with a limit of 85%, and the expected failure moved to 1 Gbps | Gets 89.5% | An expected failure again, beside both |
| The simulator's choice of the sleepers whose clocks stand still | It lost those that get only a restarted replica's reminder, through a peer | No such sleeper is in the first 500 storms | They count again |
| The wake beside one peer of many | A longer path and other stops, and two of its three cases pass on f27e446 | Passes, as do 29 other pairs of a seed and a length of stop | `ScriptedWakeOnAShortPath.*OnePeerOfMany*` |
| `CrowdedWorker.TheWaitForTheControlThread*` | One burst in place of a steady flood | Keeps the limit. No packet waits over 144 ms now, so it no longer tests that wait | `CrowdedWorker.NoPacketOfASteadyFlood*` |
| `DemandStory.AFlowThatSlowsDown*` | More rates, but no check of the last estimate | Passes | It checks both |

### Rightly replaced

| test | why |
| --- | --- |
| `Aged.ACutIsNotUndone73Minutes*` kills 8 s later | The old form fails. Aged one minute it fails in 3 of 12 seeds, just those in which the cut was not acknowledged. The new one fails without its fix |
| `Slips.NoChangeOfAllocators*` expects no refusal of an addition | The newcomer now waits for its vote, which `Joining.AFourth*` and `Slips.ANewcomerWaits*` check |
| `WorkersBacklog.IsNamed*` runs empty batches | A gap between batches is now a stall, which `WorkersGaps.*` checks |
| `NewRegionTest.*` gives the new group a later stretch's serial | So does a new region. The gap must be as long, and on every replica |
| `WakingServerTest.*` tells the recorder of the pause | The daemon does too, but **no test covers that call**. An independent tester's case on real processes billed exactly in 3 runs of 3 |
| `LostRunTest.SoIsAServerThatWasDrained*` wipes the server that returns, and `AbsenceTest.ADrainedServerKeeps*` reverses a check | Such a server now keeps its history for its own region, so an exact bill replaces the gap: `LostRunTest.OneThatCameBack*`. Another region still gets none of it |
| `BurstTest.NorAreBurstsInEverySecond` has smaller bursts | Its first scene is an expected failure with a row |

### As strict, or stricter

| change | verdict |
| --- | --- |
| Brief pulses between two full caps, and trains of full senders, are plain tests on 22 seeds of 66 and 6 of 60 | Both fail on f27e446. The other seeds pass, with 96% and 94.9% at worst |
| The rare patterns of pulses are plain tests | The same seeds, and each test fails on f27e446. Of 1,200 new patterns 2 miss, so the issue keeps an expected failure and a row |
| The lone burst, the finished TCP packet, the lone allocator's successor and the pause in an interval's last seconds are plain tests | The same scenes and checks, or more |
| A replica's own disk excuses no late start; the consensus tests' disk checks its snapshot; the library's test clock has a far epoch | Stricter |
| Simulated workers wait while the clock is in doubt | As strict: the daemon's do |
| `FloorKnownIssue.MixedSizesOnEvenShares` searches more seeds; `HolesAfterAFault.*`, `HttpPlaces.KnownIssue*`, `UsageTest.ReplicasThatGo*` and the network tests' helpers | The same checks |
| Four safety rules have another edit, and 14 are new | `scripts/remove-rules` caught 17. Nothing noticed the removal of `no-packet-goes-by-a-provisional-table` once a snapshot took the place of its tests' changes, so it has `UndoneRaise.AdmitsNoPacket*` |

Another review read the changes that came after that one:

| test | change | verdict |
| --- | --- | --- |
| `scripts/check-seeds` | Passed over one exact miss of `storms` 3571, an expected failure until [it was mended](bugs/jumbo-packets-on-a-pool.md). The script is again as it was before | Its limits, workloads and seeds are unchanged, and any other reported miss fails it. The expected failure was looser than the script, and now bounds the miss too |
| `UsageTest.ReplicasThatGoAsSoonAsTheyMay*` | Its made-up history copies the checksums with the sums | As strict |
| `StoppedClockAmongMany.AServerFindsTheOnePeer*` | A pause of 500 ms in place of 300, with the peer cut off at first | The same limit, and a harder scene |

## The fourth round

A review that wrote none of them read every edit to a test, a script or a judge since e1862f2.

### Looser, and tightened

| test | what was lost | now |
| --- | --- | --- |
| The simulator's `stale cap` | It excused a lower cap on any server that took itself for out of date, and any of the group's earlier caps after a change to any group | No server is excused after 2 s on prompt paths to a majority that has its version. The cap that it keeps may change only with that group |
| `UndoneRaise.KnownIssue*`, now `PeerThatKnowsNoBetter.*` | Nothing watched the 2 s in which the peers take the version, and 80% of an even share passed | Their caps are checked at every step, and 90% is owed |
| `ReusedNameTest.KnownIssue*` | Its old scene was left to a test that allowed a gap of 1 s, and its new one set no bound | The old scene may have no gap. The new one may have only the 31 s since the addition |

The old `stale cap` was wrong. It asked for the cap of a server's version even when [a later change had undone it](bugs/catch-up-replays-lifted-cap.md), so it asked for a breach of the strict promise.
The new one still takes a server's word for whether a lone replica has attested. `Trial.ARaiseThatWasWithheld*` covers that by the bytes that arrive.

| mutant of the server | caught by |
| --- | --- |
| Never releases a withheld raise | `stale cap`, in 24 of the 26 storms that had failed the old check, and in 21 with the server's word ignored |
| Takes no raise at all, or keeps 90% of its old cap | `stale cap` |
| Releases a raise only with a lease | `stale cap` |
| The same, and calls itself out of date | Not by `stale cap`. `Trial.ARaiseThatWasWithheld*` and `PeerThatKnowsNoBetter.*OnAnAttestation` fail |
| Withholds nothing | `stale raise` in storm 1316, and `PeerThatKnowsNoBetter.PassesNoRaiseOn` |

Without a mutant those 26 storms pass, also with two workers and with a random planner.

### Rightly replaced

| test | why |
| --- | --- |
| `LostRunTest.InARegionThatIsCreatedAnew*` expects a gap of 1 s on three more servers | It deletes their records of that second, so no book can vouch for it. The gaps must be exactly that long |
| `BurstTest.KnownIssue*` is a plain test with profiles | It had the same input as the floods' test, so both could not pass. That test stands |
| `RegionFile.NamesTheFieldAndTheCause` refuses a larger `tolerated_dead` | A joining node's file need not list every server. `RegionFile.OnlyAFounders*` refuses the old value for a founder |
| `PolicerStory.APacketThatIsHeldAsASecondEnds*` asks for any held packet, not over 50 | That only sets the scene. The check is the same, and fails without its fix |
| `MovedServerTest.NorDoesOneThatAnEarlierReleaseRanLast` is an expected failure with a row | Its fix was undone, as it [deleted a server's only copy of its usage](bugs/moved-server-bills-stranger.md). `StayingServerTest.AfterAnUpgrade*` now loses every book too, which is harder |
| `WakingMachine.*` sends its traffic sooner | The same check, which fails without its fix |

### As strict, or stricter

| change | verdict |
| --- | --- |
| Jumbo packets on a small cap, and thin demand that hops, are plain tests | The first asks for 92% on 16 seeds, in place of 90% on one. The second has the same seeds and limit. `scripts/check-seeds` lost its exception |
| The moved server's tests are `MovedServerTest.*` | The same scenes, and the new region's own bytes must be exact too |
| A packet that a server's own queue refuses is a plain test | It checks the cause too. A queue that drops later has a new expected failure |
| `RoutesTest.NeverReturnToTheFile*` waits a minute, and `ApiClient.DoesNotTakeAStrangers*` retries for 100 ms | The same checks |
| `SlowSnapshot.*` has a cut in its snapshot too | Its two safety rules are still caught |
| Three safety rules have another edit | Each was applied, and its test failed |

`StatusPage.AClickShowsTheGroupOfThatName*` failed once on a busy machine: its click did nothing. By reading, the page was redrawn between the harness's aim and its press, which was not reproduced.
`Browser::click` now has the page keep still before it aims. `StayingServerTest.*` and `OriginTest.ReplicasThatItKnew*` now move the servers with the replicas, since known peers would settle their question early.
An independent tester judged those as strict as before, but for the held click, which now gets no such help.

`DoubtedTable.IsPledgedForIf*` asked for a pledge that [passed a cap](bugs/catch-up-replays-lifted-cap.md). Its successor forbids that pledge, and asks for the peer's even share a second later. The wait that is left is an expected failure.
An independent tester judged the old test wrong and its successor as strict, and the same of the reshaped `LostRunTest.OneThatStartsAsTheSecond*`, both by reading.
The tester noted that the successor, like `DoubtedTable.GivesAnEvenShareOnce*`, still asked for the end of a doubt that passed a cap. It now forbids a pledge for 10 s, until the replica is gone, and the other is an expected failure with its assertion unchanged. The third review after 0.4.0 read both, and found them so.

Two expected failures stopped showing once the shards were spread. `AnOwnerThatStallsOnceASecond` now runs with one shard, as the allocator with the most shards need not own its cap.
In `RareSchedulesThatAreNotTraced`, five seeds are still played, but need not miss.

The tests in network namespaces now count as three cores each in `ctest`. Beside all other suites at once, five of them had failed once each in two runs. That was not enough, as two failed again, so CI now runs them before the others. Their limits are unchanged.
The raised cap that was never filled was the test's own fault: its six senders shared one Python process, and sent 1,450 to 1,950 of their 2,140 packets a second, nearly all of which arrived. Each now has a process. The other failures are not traced, and are among the known issues.

## Shards, zones and handovers

A model that wrote none of them read the changes to existing tests from `24293fc6` to `28ade99e`. Only the first row rests on new runs.

### Looser

| test | what had changed | verdict |
| --- | --- | --- |
| `EvenLongPaths.CarryDemandThatHops` | The mean of ten seeds in place of one | It hides single runs. In a copy of its scene, 2 of 20 seeds were under 90% before and 5 are now, the worst at 88.9%. The mean went from 91.5 to 91.1%, which is within the scatter. Kept, as one seed proved less |
| `QueueSurcharge.AStallCosts*` | A stall of 50 ms may cost 11% of a second, not 6% | The price of closing a leak, which has two new tests. That second may now be just under the floor |
| `FloorKnownIssue.RareSchedulesThatAreNotTraced` | One seed need no longer miss | It may still break only the floor, and the others must show the issue |
| `FloorKnownIssue.AnOwnerThatStallsOnceASecond` | One shard | It no longer plays the default layout |
| `Shards.Return*`, `Shards.GoToAReplicaThatJoins` and two more | Shards may take 4 to 10 s longer to even out | They follow the new notice. The limits on a takeover after a death are unchanged |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `FloorKnownIssue.ACeilingBesideHugeTrains` has one more seed | Stricter: still four misses at most, and the new seed uses one |
| `FloorKnownIssue.AWallStepUnderAPooledCap*` tries up to 20 seeds | As strict: each may break only the floor |
| `AccountStory.APartialAsksTokenIsReserved*` expects 150 ms, not 50 | As strict: the reservation is still checked against the extension, at both ends |
| The stream's bound is 1,390 bytes, not 1,340 | As strict: it now measures a whole bundle, and a datagram takes 1,400 |
| `OrderedStream.InALargeBusyRegion*` reads its frames late | The same limits. A quick path now has a shorter gap, and tests of its own |
| `SessionStory` ticks an agent only when it is due | Stricter: a missing deadline now shows |
| `LedgerStory.ThePoolKeepsToTheDeclaredDebt*` expects 60 ms | As strict: the refusals are the same, and the jump on long paths is checked in `tests/lease/shards_test.cpp` |
| `FloorKnownIssue.PooledFlowsWhenTheMajorityDies` has a fuller cap | Stricter: both old workloads must now lose nothing |
| Thin flows that only just fill a cap are a plain test, on the first 80 of its seeds | Stricter |
| `PlanStory.ThinSlices*` | Stricter: a pool that was just full takes back all thin slices. The old bound has a test of its own |
| Fixtures that script one stream name one shard | The same checks. The random faults also run with 24, and check fencing |
| `test_writes_that_fill_the_control_link*` makes its lists beforehand | Stricter: it asserts the floor, which it only printed |
| Tests of the datagram sender's thread are gone | So is that thread |
| `QueueSurcharge.AStallCosts*` asks for 94% with one cap | Stricter: the old 89% is kept for a queue that 100 caps share. The random links run on twice the seeds |
| `test_a_packet_that_has_waited_*` resolves its neighbours first, and steers its links | The same checks. It once saw packets overtaken. About 500 tries, with new caps and paused daemons too, did not show that again. The likely cause is ARP, as it alone starts two flows at once between the same neighbours |
| The test of a successor's crash starts its flow after the handover, and kills in mid-second | The same check. A sample on its way to the disk may be lost, so the old timing could fail by chance |
| The tests of a stalled queue steer all four veth ends to one processor | The same checks. The links themselves reordered packets as the queue emptied: in 10 of 28 stalls on busy cores, with the old daemon and the new, and in none of 42 since |

## With the mends of loss and delay at peak

| change | why |
| --- | --- |
| `FloorKnownIssue.DenseDemandThatHopsOnALongPath` and `EvenLongPaths.CarryMostOfDenseDemandThatHops` are one plain test of 90%, on three seeds | None of 20 seeds misses any more |
| `FloorKnownIssue.Rare*` and `ACeilingBesideHugeTrains` try other arrivals until the miss shows | Every change of the protocol moved it. Each run may still break only the same check |
| `AskTurns.AGroupThatIsBehind*` expects a first ask of 1,200 bytes, not 200 | An ask covers five times as much |
| `ShardThreads.AShardMovesWithItsSessions*` wants the new thread named within 50 ms, not at their end | The placement takes an idle thread's shard back within 20 ms, so the old check held only if no datagram followed |

## Fairness, levels and new kinds of group

A model that wrote none of them read the changed lines of existing tests from `d462c899` to `3500fc26`, and some earlier changes that nobody else had checked. No limit on a cap, a saved change or the order of packets was loosened. Only the first row rests on new runs.

### Looser

| test | what had changed | verdict |
| --- | --- | --- |
| `FloorKnownIssue.RareSchedulesThatAreNotTraced` | Five seeds need no longer miss | They may miss a floor by any amount, so they guard only the other promises. All five passed at `aad0c0be`, and should become a plain test |
| `PoolStory.AsksForEverMore*` | 90% is due after 1.1 s, not 0.1 s | It follows the design, in which a server obeys advice for a second. That leaves next to nothing of the floor's 2 s. Nothing checks the first second |
| `FloorKnownIssue.AnOwnerThatStallsOnceASecond` | One shard | Right, as the stalls otherwise miss the cap's owner. The faults and limits are the same, but the default layout is not played |
| XDP's test of frames that the outgoing driver refuses | An expected failure for an exact bill became a plain test for a gap and for the kernel's takeover | The bill is still too high. No test now shows that, or bounds the excess |
| The test of a queue that is deleted with its backlog | The same | Its expected failure is back, beside the test for the gap |
| The test of a restart by systemd | It counts packets after the main process has ended | Its limit on the gap was dropped, and is back. In one run of five on busy cores both nodes had stalled, which cost the full wait |
| `Placement.ASurgeReachesAllThreads*` | 60 ms, not 20 | The price of staying on few threads through brief surges, which has a new test |
| `Shards.WaitForLongDebtsButNotForEver` | Replaced: a shard in debt may now stay for good | The bound of 35 s still holds for the other shards |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `d462c899`: each sender of the attached fault tests has a process | Stricter: the same limits under more load. No check uses the count of sent packets, which stays in that process |
| `FloorKnownIssue.DenseDemandThatHops*` searched 20 seeds, and is now `EvenLongPaths.CarryDenseDemandThatHops` | Stricter: 90% on three seeds, in place of 85% on one |
| `expect_rare_miss` and `ACeilingBesideHugeTrains` try other arrivals until one misses | As strict: each run may break only the named check. They show that a bug remains, and no longer that a given seed has it |
| `QuietAddressKnownIssue.*` and nine expected failures of attached servers are plain tests | Stricter, with the same or wider scenes. The successor's crash is the exception: it now avoids the moment at which a sample is written |
| The tests of a tunnel time their flow from its first arrival, and a second exit is laid before the server starts | The same checks |
| The tests of a stalled queue keep their links in order | As strict: the router can still reorder |
| `Fairness.*` is rewritten for bands, and the test of the four busiest addresses is gone | Stricter: within 1 byte a second, not 2%. The extra quarter for TCP is gone by design |
| `Worker.*` and `PoolStory.*` give a fair rate in place of a chance for each address | The same assertions |
| `AskTurns.AGroupThatIsBehind*` expects a first ask of 1,200 bytes, not 200 | As exact, and the second ask must still be longer |
| `BulkLimits.HoldItsBackupDuringAnImport` counts events once, at their limit | The old form was wrong: it multiplied a bounded log by the number of groups |
| `BatchedReads.*` and `SmallSlice.LeavesItsBatchTime*` have other scenes | Harder loads, and the 99th percentile in place of the median. The old scenes passed without their fixes |
| `QueueSurcharge.*` | Stricter: twice the seeds, and 94% for one cap |
| The second checker's upgrade | Stricter: mixed releases excuse nothing, and it has ceilings and unlimited caps. It no longer plays the restart from 0.3.0 |

`5f98ac11` lets a replica attest past a report of events. No flaw was found by reading: a report takes no version, and an entry with any other command, or one that does not parse, still counts.

## The tests in network namespaces

A model that wrote neither change reviewed these two, and replaced both.

| change | verdict | now |
| --- | --- | --- |
| The tests of a stalled queue steer all four veth ends to one processor | Looser. A packet that comes back from the daemon is steered too, so it joined new packets on one processor, and a race between the two could no longer show | Nothing is steered. A pair counts as overtaken only if the times at which it left the router agree, and those are taken before the link can reorder |
| The test of a successor's crash starts its flow after the handover, and kills in mid-second | Looser. No packet crossed the handover, and whenever the wait passed a whole second, the successor had taken its first sample | The flow spans the handover again. The handover itself is aimed at mid-second, and the kill follows at once |

In 16 stalls on crowded cores, the packets once arrived out of order though they had left the router in order. So the links do reorder, as was guessed.

## Before 0.4.0

A model that wrote none of them read each changed line of an existing test from `47080383` to `a4974127`, and five earlier changes again. No limit on a cap, a bill or a saved change was loosened.

### The earlier five

| test | what had changed | verdict |
| --- | --- | --- |
| `EvenLongPaths.CarryDemandThatHops` | The mean of ten seeds in place of one | Looser, with reason. At `ece0142d`, 30 seeds gave 90.0 to 94.3%, with a mean of 92.1%. The old seed is the worst of them, so any change of the protocol could fail it by chance |
| `Placement.ASurge*` | Three reviews in place of one | As strict as before again: one review, and the receiving thread must stay free |
| `PoolStory.AsksForEverMore*` | 90% is due after 1.1 s, not 0.1 s | Looser, as the design is: wrong advice is now obeyed for a second. That is within the floor's 2 s, and the outside reproductions of stale advice pass. Nothing checks that first second |
| `FloorKnownIssue.Rare*` | Up to 200 arrivals are tried until one misses | As strict for the other promises. They set no bound on how deep the miss is, and cannot show that it has become more frequent. `scripts/check-seeds` does that |
| `cluster fault stop` | A second signal ends the wait for traffic to leave | As strict: a stop is as sudden as in 0.3.0, which is the harder case. `test_a_rolling_restart_loses_no_packet` plays the wait, and so did a new run: no packet of 55,816 was lost |

### Looser, with reason

| test | what had changed | verdict |
| --- | --- | --- |
| `RouterTest.expect_order` | Packets may arrive out of order if their kernel times are in order | It judges the router and not the veth. Only neighbouring arrivals are compared, so a veth could hide a rare reordering. The second checker compares all, and saw none since the mend |
| `Shards.AreGivenNotice*`, `Shards.OneInDebtStays*` | A shard in debt moves after some seconds, and one without debt at once | They follow the quicker return. The strict cap is checked elsewhere |
| `Placement.ShardsGatherAtOnce*`, `ShardThreads.TimeThatGoesToDatagrams*`, `BacklogGauge.TellsOverload*` and two more | Deleted | So are their mechanisms. `SliceThreads.*` now asserts what they were for: threads add no datagrams |
| `ShardsInDebt.Move*` | A shard in debt may stay 2 s longer | They follow a longer notice, which mended a missed floor. The first still bounds the move from both sides |
| `ShardThreads.AShardMovesWithItsSessions`, `TransportTest.ASliceMessageComes*` | No datagram names a thread, so that is not checked | The field is gone. The 2,000 moves, their checks and the four sizes are the same |
| `Feed.DeltasThatComeSlowly*` | 2.3 s to set its scene, not 1.3 | The same check, and it now asserts that the scene is set |

### As strict, or stricter

| change | verdict |
| --- | --- |
| Four expected failures are plain tests: a tagged frame without a route, a backlog that is left behind, a shaper's class, and a server's second long pause | Stricter. The shaper's class keeps an expected failure for another filter, which has lost its bound on the excess |
| `FloorKnownIssue.AServersSecondLongPause` is one of those, with two more seeds | It claimed too much at first, as other patterns still miss. `FloorKnownIssue.RarePatternsOfAFlappingServer` now shows them |
| The test of a shaper's class has a ceiling and a bystander | Stricter. The scene without a ceiling is left only in the expected failure |
| `ManyStreams.AStreamTakesWhatIsUnacknowledged*` | Stricter: the old thread must also send nothing |
| `RealSliceThreads.ShareACapWhileShardsMove*` waits until every thread has had a shard, not until each was heard | The same bound on the cap, which must still move between the servers in every round |
| `Shards.Return*` | Stricter: 4 s, not 8 |
| The successor's crash | It repeats the handover until that falls in mid-second, and never repeats the check. It now has traffic through the handover |
| The tests of the restart gate and of a record's origin are in several files | Every test has the same body |

## A slow feed and a peer's tables

`617ff015` changed `Feed.DeltasThatComeSlowlyAreNotGivenUpForAPeersTables` in two ways. It is rightly replaced: the checks are the same, and with the rule in `on_deltas_gone` removed it fails, as two chunks are sent.

| change | verdict |
| --- | --- |
| The peer's answer names the version that the server asked for | Stricter. The old one named a version that the server had yet to reach, and such a batch is set aside unread |
| The answer comes after 2.3 s of the slow path, not 1.3 | Narrower, with reason. The rule starts once repeated batches have shown that the path is slow. [Since mended](bugs/peers-tables-replace-slow-deltas.md), and played at both times |

## Batches that are not trains

`BatchedReads.AreNotQueuedLikeTrains` took the 99th percentile of 3 s on one seed. That measured the first 0.15 s, in which a cap queues the
excess by design, and not the standing queue that it is named for. It failed on 18 of 24 seeds before any change to sharing, and passed on
its own by luck. It now plays 20 s on three seeds with the same limit, and also bounds the longest wait of the start.

## Empty claims of servers that flap

`AccountStory.APlanLeavesOutServersThatHoldAndWantNothingUnlessTheyFlap` required an empty claim for a server that flaps, which was
[part of a collapse](bugs/late-servers-swamp-their-owners.md). `TheAsksOfAServerThatFlapsTakeNothingFromASteadySlice` checks what that claim was for, and passes before and after the fix.
The old test's counts are now checked for a server that gets no tokens.

## A gateway's 403

`ApiClient.DoesNotRepeatAWriteThatAGatewayRefusesToPassOn` asked that a gateway's 403 count as a plain refusal, which is [wrong if the write was passed on](bugs/gateway-answers-taken-as-own.md). It now asks for "may or may not be saved". Its checks of 413, and that neither is repeated, are the same.

## The price of the lowest cap

`Price.AWindowBuysAtMostASecondsBytesAndHardlyLess` asked that 1 Mbps buy 125,000 bytes a second. It now [keeps 750 back](bugs/frozen-send-leaks.md), and the test asks for
exactly that, with the same margins. 2 Mbps was added as the lowest cap that buys all its bytes.

## Restarts beside an older table

A restarted server now [applies its last changes again](bugs/power-cut-under-writes-ends-the-policy.md), so four tests no longer left it with an older table.
Each now takes those changes out of the server's record first, as if they had been too large, and checks what it did before:
`StandingPolicy.ThatWasWithdrawnDoesNotComeBackWithAnOlderTable`, `*.UndoesNoChangeThatAServerHadAppliedBeforeItsRestart`, `*.IsFollowedByANewerTableThatOnlyOnePeerHas`
and `OutageRestarts.AServerTakesNoEvenShareByATableOlderThanItsLast`.

## After 0.4.0

A model that wrote none of them read each changed line of an existing test, judge and script from `97b6b3d6` to `4057f3c5`. No limit on a cap was loosened. Rows that name no run rest on reading.

### Put back or mended

| test | what had changed | now |
| --- | --- | --- |
| `FloorKnownIssue.PulsesOnAThinFlow*` | Its new bound of 80% had been typed into a sum, and the bound itself was 0 | The bound acts. The scene gives 88.6% |
| `test_nor_does_a_silent_neighbour_*` | It avoids drops, rightly for its exact bill. But nothing checked the cap on such a link with drops | `test_nor_does_one_that_drops_packets_there` checks the cap in the old scene. That scene's bill need only have a gap, and its excess has no bound |
| XDP's expected failure for refused frames | Another trigger, as the old one is mended. Nothing checked the old scene's bill | `test_bills_exactly_when_a_driver_stops_taking_frames` is the old test, and passes |
| `StandingPolicy.ThatWasWithdrawnDoesNotComeBack*` | It trims the server's record before the restart | `StandingPolicy.NorIfTheServersRecordIsWhole` plays the old scene, and passes |
| `MissedServerTest.AReplicaThatMissedItsRemovalToo*` | A bill with a gap, in place of no bill | The old test is back. A replica without a majority refuses again |
| `LostServersTest.TrustedImagesNeedProof*` | Its replicas took their old roster for current | The old test is back. The change had hidden [a false gap](bugs/drain-before-a-recovery-leaves-a-gap.md) |
| `MovedServerTest.ItsTimeOffIsNoPart*` | Its check held only after a discard | The time off is no gap before the discard either: at most 105 s, where there were 1,200. The old count of intervals cannot hold then, as the run that is kept aside must be listed |
| `RegionCreatedAnewTest.*`, `StayingServerTest.*` | They allowed up to 12 and 3 s of `unknown` | The 10 s in which no server ran, and an exact figure |
| The expected failures for merged books, a cold start, events without an allocator and a gateway's copy | They are plain tests now | The first limits the spares by a parameter, where it emptied them by hand. The last one's copy has another call's key |
| `LostRunTest`'s `restart_as_the_second_ends()`, `AbsenceTest.AGroupThatNoReplicaCanName*` | Each scene hung on a clock's error of under 1 ms, which new messages drew anew | The first restarts 10 ms sooner, so always within the second. The other compares with the bytes forwarded, not with 30,000 |

### Looser, and left so

| test | what had changed | verdict |
| --- | --- | --- |
| `BatchedReads.AreNotQueuedLikeTrains` | The 99th percentile of 20 s, not 3 | It still catches its bug: 47 to 57 ms without the line with `batch_bytes()`, and 18 with it. The old form fails, at 70 ms, and on 0.4.0 in 7 seeds of 12. **But the longest wait has grown**: 79, 68 and 80 ms, where 0.4.0's first 3 s have 33, 63 and 30. The new limit of 120 ms lets that pass |
| The second checker's `safe share floor in trains` | Seconds of 63 to 90% give exit 0, not 1 | It is now an expected failure with a bound, and a poor mean still fails. It excuses any cap with trains, not only a thin share |
| `test_a_small_region_takes_no_kernel_memory_*` | 4.3 MB for each processor, not 1.4 | A cost of fixes, which the manual and the changelog state |
| Random schedules, and the fixtures of unit tests | Four seeds in five, and the fixtures, play level 2 | The same checks, but each level gets only part of the seeds |

### Rightly replaced, as strict, or stricter

| test | verdict |
| --- | --- |
| `ScriptedUncapped.StopOnAServerThatLacksWhatTheWitnessesKnow` | Rightly replaced. The old form fails, as the change is now answered after 3 s, and the promise counts from the answer. The new one fails without its safety rule |
| `AccountStory.APlanLeavesOut*` | Rightly replaced. It asserted a claim that a fix removed. A new test checks the slice which that claim protected |
| `Price.AWindowBuys*` | As strict: both margins are the same, around 750 bytes less at 1 Mbps |
| `ApiClient.DoesNotRepeatAWrite*` | Rightly replaced. A gateway's 403 proves no refusal. One request is still all that may be sent |
| `Explain.ABurstUnderTheCap`, the sink's buffer, `TransportTest.Sheds*` | As strict. Only the scene is repeated, and it is judged once |
| `ReturningReplicaTest.*`, `ReusedNameTest.*`, `SlowDeltas.*`, `StepSubmitterTest.*`, and helpers with a new parameter | The same checks |
| `RouterTest.expect_order` | Stricter: all pairs, not only neighbours |
| `Shards*`, `PoolStory.AsksForEverMore*`, `EvenLongPaths.CarryDemandThatHops`, `Codec.*`, the lab's verdict, the unit's capabilities, and two expected failures that are now plain tests | Stricter |
| The other expected failures | Stricter: they have bounds, though that of `ABriefOutageOnThinEvenShares` is 0 and that of `HugeTrains` is 10%. XDP's only prints, so it will not tell when its bug has gone |
| Safety rules with another edit or test | `scripts/remove-rules` catches the nine that were played. The two for a member's scope only follow a change of wording |

## With the machine's memory of records

| test | change |
| --- | --- |
| `StandingPolicy.IsFollowedOnAnEmptyDiskIfAPeer*` | It asserted [a case of a bug](bugs/withdrawn-policy-comes-back.md). `NorOnAnEmptyDiskBesideAPeer*` says that such a server stops, and `IsFollowedOnAnEmptyOrBrokenDisk*` keeps the scene and checks for a machine that has not rebooted |
| `LimitsBetween.*`, `RemovedWhileCutOff.OrOnlyPeersThatHaveRestarted`, `PowerCutAfterALargeChange.EndsNoPolicy` | They were expected failures. The first now goes through `TableSwitch`, and the second's network knows the addresses that a server is told |
| `StandingPolicy.TakesNoChangeFromTheRecordOfAnotherRegion`, `UndoneRaise.AServerThatIsStillFetchingABlock*` | Stricter. Both passed without their safety rules. The first now cuts the zone off earlier, and the second offers packets that fit the alone rate |

## The packet path of attached routers

| test | change |
| --- | --- |
| The expected failures of tunnels and floods between members, of an erased tunnel's note, an unnumbered veth, and frames for others beside a mirror | They are plain tests |
| That of a flooded shaper | It is plain for a brief flood in a class of its own. A long flood, and one in the same queue, are `test_known_issue_they_outlast_it_*` |
| That of the incoming device | The same. It waits 2 s for the daemon to see the filter |
| That of first packets past the exits | It is plain once the daemon has had 1 s to see the program. Before that, it is `test_known_issue_caps_such_bursts_*` |
| That of a program in front, and `expect_leak_until_the_server_starts` | They show their leak by a download, as uploads are now dropped |

[The second review](#the-second-review-after-040) checked these, and had the old scenes played again beside the new.

## An owner that cannot open

`SliceThreadFaults.EveryAllocatorNamesAnOwnerThatCannotOpen` loses every server's slice messages, as the loss of one server's [no longer keeps a shard closed](bugs/stuck-relay-closes-shards.md). Its check is the same.

## A router's daemon, and a relay's queues

| test | change |
| --- | --- |
| `test_spreads_flows_over_equal_routes_*` | It required XDP's own choice of next hop, which [was the bug](bugs/xdp-splits-an-ecmp-flow.md). It now requires each flow to take the same hop with and without XDP |
| The expected failure of a device with its old index | It follows a crash. The scene with a stop is now a plain test |
| That of a class beside another filter | It is now a plain test. A new one has a queue that drops old packets |
| That of a queue that others overtake, on a link without stamps | Its scene never showed the bug. In the new one, another customer's packets overtake, so `arrivals()` counts only the group's network |

## The second review after 0.4.0

A reviewer (a model) who wrote none of them read every change since `b79c2002`, and ran nothing. It found no limit loosened, but ten scenes that were eased or no longer played.

| what it found | what was done |
| --- | --- |
| Eight scenes of attached routers had gained a pause, lost a check, or given way to another layout | The old scenes are played again, beside the new. Two still fail, and are expected failures again: bursts before the daemon has seen another program, and a flood in the same full queue |
| The simulator answered an unknown allocator with any message, for ever, where a real server sends only requests, for a second | It does as the server does |
| `ScriptedAbsence.AServerThatKnowsNoNode*` no longer played a restart | It does again |
| A row of the known issues was deleted too early, and an expected failure of the calendar had no bound | Both are mended |

It found the rest as strict, and these unlisted changes sound: `FakeRegion` stops as the daemon does and reads the calendar's date, `strip_region_id` also drops `askers`, `Forwarding` sets `min_cap`, simulated servers use the addresses that they are told, and five safety rules have new edits.

## Attached routers' expected failures that became plain tests

Each plays its old scene, and fails on 3d890609.

| test | what it now requires |
| --- | --- |
| `Guests.test_nor_does_one_of_bridged_frames` | An exact bill |
| `Packets.test_a_copy_that_the_firewall_makes_is_not_billed` | An exact bill. An IPv6 flow beside it shows when that has come |
| `Barrier.test_a_tunnel_over_a_device_that_is_made_anew_*` | Nothing passes either way, where a ping needed both, and the router's own ping does |
| `Tunnels.test_packets_wait_before_a_tunnel_*` | The floor, and order |

## Tokens beside a slow pool

| test | change | why |
| --- | --- | --- |
| The safety rules `*token-ends-with-the-short-lease` | They edit `TokenClient` | That line has moved there |
| `FloorKnownIssue.AFullCapWhosePacketsPayOneWithRoom*` | It is `ShortTrainsBesideASlowPool.KeepTheFloor` | All its 200 seeds pass |

## Tests that missed the removal of a safety rule

Three tests gained checks and lost none. [The bug's file](bugs/tests-missed-eleven-safety-rules.md) says what changed in `EarlyOpening.AGreetingFromBeforeTheLapse*`, `ShardedSession.AnOwnerWithAnotherNumberOfShards*` and `WrongClockTest.*AtAColdStart`.

## Dates, bursts and events

| test | change | why |
| --- | --- | --- |
| `CalendarTest.*`, now `ColdStartTest.*`, and `WrongStartTest.*` | They ask for a gap in exactly the doubtful intervals, and no longer for the true dates | [Dates no longer move](bugs/cold-start-moves-the-clock.md) |
| `ClosedBillsTest.*` | They also compare the bytes while the wall clocks are wrong | Stricter |
| `BadDisk.AServerWhoseDiskIsStuckForSomeSeconds*`, now `BrieflyStuckDisk.*` | The disk is stuck for 14 s too, besides 6 | Stricter |
| `test_drops_that_come_with_no_delay_*`, which was an expected failure | It waits 3 s before its scene | It now counts gaps, and the restart's must have closed |

## The third review after 0.4.0

A reviewer (a model) who wrote none of them read every change since `3d890609`, and ran what it mended. No judge, and no limit on a cap, was loosened.

| what it found | what was done |
| --- | --- |
| The expected failure of trains that come and go was dropped, but 3 of 345 further seeds still miss | It is back, beside the plain test |
| A plain test played 40 of its expected failure's 200 seeds | It plays all |
| Tests that true dates come back now ask only for gaps, and nothing showed what was lost | `WrongStartTest.KnownIssue*` does |
| They had also lost two scenes of a start a day behind, the one at level 1, and the checks of `explain` and rates | All are back, and pass |
| The rule `only-a-stop-moves-dates` had no successor, and its test looked for gaps only once the clocks were back | `only-a-stop-casts-doubt-on-dates`. The test also looks during the step |
| Six tests of `Reserves` had moved from level 1 to 2 | They play both, as `ReservesAtAnyLevel.*` |
| A disk that is stuck for 6 s was no longer played | It is |
| The new expected failures of a silent server's queue, and of a firewall before a dead gateway, did not bound the harm | They do |

It found the rest as strict, and these unlisted changes sound: `SliceThreadFaults::flood` also turns idle servers, `ExitCodes` compares more state, and some safety rules name other tests. It did not play those rules' removals.
Two former expected failures ask for less than their names: flows go round a dead gateway without loss only after the first 5 s, and a tunnel with a queue may take 17 s to show one full second.

`ClusterLifetime.AnInterruptedUpLeavesNothing` raced with `up`, which does not wait for a paused node. It and `ANodeThatDies*` now keep one more server from starting until they have acted. Their checks are the same.
`test_a_flood_between_members_*` failed once on busy cores, with 7.6% more drops for the receiver. It reads the two ends in turn, and in four of five further runs the flood's last second came in after the first read. It now reads again if the sender's count has moved, and compares once, by the same limit.

The fixture of `Reserves.*` now tells the servers of level 2, as it did the owner, since they name their process only from that level. No assertion changed.
`test_so_is_what_it_drops_without_a_word` went with [the mechanism that it tested](bugs/short-probes-mark-sound-bills.md). `test_known_issue_what_a_narrow_*` shows that bug. Nobody else has checked this.

`ServersMinimums.ComeOnlyWithTheSecondLevel` has the same scene, with its set-up in helpers. The safety rule `no-cap-is-below-either-minimum` makes the same edit, in another file.

## From `2499d60b` to `f1db2c27`

A reviewer (a model) read every change to the tests, and ran none. No limit, timing or seed was loosened, and three splits of files lost no test.

| test | verdict |
| --- | --- |
| `Feed.PeersGiveATable*`, `Reserves.OutlastAnOutage*`, `HugeTrainsOnAFarServer.*`, a guest's fragmented datagram, and Ethernet inside MPLS | Expected failures that became plain tests, as strict or stricter |
| `CollectedTrafficTest.WhatAShadowGroupLoses*` | Its input follows the fix, and it now checks both answers |
| `Rates.ALaterPage*`, `test_a_cap_that_fills_just_as_*` | New, and weak: the first checks only the number of sweeps, and the second has no lower bound |

## After `d52105c2`

Two testers of the latest fixes and a reviewer (all models) checked these changes. The journal of each bug has the details.

| test | change | verdict |
| --- | --- | --- |
| `Billing.WhatIsForwardedJustAfter*`, `Slips.ANewcomer*` | Their set-up waits for what it had assumed | As strict |
| `Events.ASurvivorThatIsKilled*` | It begins once the log has every node as up | The same checks. The case that it now avoids is a known issue with no test of its own |
| `WatchedFile.*` | They use the new interface | As strict |
| `Shortcuts.NeedAFlowtable*` | It had asked for a hole | As strict |
| `test_a_bridges_backlog_outlasts_*` | It had stopped listening while the queue held packets. The bill was right | Stricter |
| `test_caps_a_flow_of_which_only_a_part_*`, `test_caps_what_another_program_*` | They had assumed that a known issue shows only in a flow's first packets. Each now bounds a first flood by that issue, and a second strictly | **Weaker** than before, by the reviewer: one first flood gains 4% of slack for that issue, and one strict flood has an unlimited destination |
| The three tests of a small cap behind a slow queue | The queue is made before the daemon starts, and the flow's first second is not counted | The same limits in **an easier scene**, which avoids [two open faults](bugs/late-look-overcharges-a-queue.md). The old scene is back as `test_known_issue_nor_if_the_queue_*` |
| `test_gets_back_in_front_of_another_program` | It repeats until the daemon was back within 0.1 s | **Weaker**: one quick return is enough |
| `test_known_issue_does_not_bill_what_the_outgoing_driver_refuses` | It waited longer for its gap, after one failure on an overloaded machine | Weaker, so that was undone |
| The tests of flowtables | A ping first tells Linux the member's link address | As strict |
| `test_many_ports_of_an_attached_bridge_*` | It deletes its ports one at a time | The same checks. That removes the trigger of an open bug from its neighbours |
| `test_a_small_region_takes_no_kernel_memory_*` | It allowed 4.3 MB for each processor where 4.84 are mapped, so it would fail from 34 on | As strict on 32. Two later fixes passed it by 0.1 MB, so a packet's release now keeps one address less |

`Batches.KeepTheCapAndTheOrder*` failed a full run of CI, as the library held no packet at the one moment at which it looked, 3 s into a flood. In 48 traced runs the queue was empty in 86 turns of about 600,000. The 50 that I read all came 0 to 80 ms from a whole second after the flood's start. The test now asks for held packets in four fifths of all turns, and floods on for up to 0.1 s until there are some for the server's end to give back.
The reviewer found that stricter in what it covers, and asked for 99%. On crowded cores up to 4.5% of the turns were empty, so it stays. Why the queue empties at those moments is not traced.

`StatusPage.ShowsTheTrafficOfAnUnlimitedDirection` failed the next full run. The page said `cap 10 Mbps, then unlimited`, which was true: its period began a second before the test lifted the cap. The test had assumed that the period begins after that. It now takes either heading, and matches it whole. Nobody else has checked this.

## With ports

A model that wrote none of the source went through every test of attached servers when [ports](ports.md) replaced the old
design. It built the one table of `test_attach_layouts.py` against release 0.5.0 first. That release passed the 30 rows of
routers, bridges and filters that it was given. It failed those of a hypervisor's attached bridge, an attached uplink, an
unlisted guest, a guest that is missing at the start, and MACsec over an attached card.

| tests that went | why | what took their place |
| --- | --- | --- |
| The 20 rows of the old judge, and `test_attach_modules.py` | They had one direction each, and no block | The table has both directions, a block and `status`. It drops nothing at the firewall, and leaves forged sources to a test of their own |
| Uploads that the firewall, a missing route or a second member's cap drops are not billed | They now are | `test_a_members_port_bills_the_uploads_*`, `test_an_uplink_bills_the_downloads_*`. Between members, the source's bill must be what a firewall counter behind its port saw |
| The source's cap holds after waits for ARP, reassembly or a second member, and pays for the router's fragments. A flood to a blocked member costs its sender nothing. Both ends are told of a drop | The cap holds at the port. They had 200%, 118%, 101.1% and 102% | Nothing |
| Mirrors and the firewall's copies pay nothing at an attached device | A copy that crosses a port pays | Rows with `mirror`, to another device |
| Records that outlast a flood, batches that skip an exit, packets that come in by a bridge's port again, gaps for a macvlan's sibling, unproved exits, a stand-in for IPsec's headers | They tested parts that are gone | `test_a_source_pays_for_what_another_program_*`, and the rows with `ipsec` and `srv6` |
| Gaps for two routers on one attached link | The routers no longer tell each other their addresses | One known issue, for the double bill |
| A running 0.4.0 that tells a successor nothing | No release after 0.5.0 takes over from it | Nothing |

| tests that changed | how |
| --- | --- |
| Nine of a queue's or a driver's losses at `wan0` | That is now an uplink, so that it is still the port. The limits are the same |
| An incoming program in front is capped at the exit | **Weaker**: it passes until the daemon has moved it, and that whole time must be a gap |
| A guest's datagram that is left to be cut, a tunnel's ICMP error, a full cap from a bridge to a narrow link | **Worse than 0.5.0**, so each is now a known issue with a bound |
| Three nested tunnels, and a device that takes no program | What they lose is now billed |
| Pseudowires that begin like IP, and a silent new container | Known issues that became plain tests |
| Lower bounds in `expect_full_cap()`, and eight more | They are not judged on a host that was measured to be starved |

A second model read these changes, and named tests that had gone though their behaviour stays. Six came back. The table takes the
floor from the best second of 15, as the old judge did, and the tests with a real 0.5.0 need `TIDEGATE_LAST_RELEASE`.

Of the testers' 34 scripts about routers, five stop passing only because a packet that is dropped behind a members' port is
billed: `bridge-with-a-queue-bills-drops`, `mirror-takes-the-bill`, `outgoing-ifb-hides-its-queue`, `tunnel-hides-the-uplink`
and `veth-between-bridges`. Their caps hold, at 99.9 to 100%. A sixth showed that a stranger who forged
its address could use up a member's cap. That was mended.

**In the emulator.** The table's 42 rows that this kernel lacks ran on Debian's 6.12, at a cap of 2 Mbps and a floor of 80%,
on several commits as the source was mended. 39 passed whole. MACsec as a port and `xfrm` behind an uplink missed only the
floor, with 76% on a busy host. The row of L2TP showed uploads passing a block, and so did that of an `xfrm` port at first;
both were then mended. L2TP's bill then had 164 bytes too many, the length of two ARP packets in that tunnel. That and one
packet through Open vSwitch are known issues, which their rows allow for. Three plain rows ran on Debian's 6.1, where one missed only the floor, with 78%. On two emulated
processors many floors fell to 24 to 77%, and on one the server took 80 s to start, so give it four.

**The second checker** called a run on attached servers broken, with a source at 102.6% and its bill too high. Both were
packets between members, which the destination's cap had held or dropped behind the source's port. For such packets on
such servers, it now takes the source to have paid at some moment between the sending and the arrival, and lets it be billed
for the lost ones. That is **weaker** for those sources, whose floor it no longer proves. The same record then had a
fullest second of 100.2% and no wrong bill. It ran on three cores, so its floors and holds were invalid.

A model that did not write that change has read it, and ran nothing. Its verdict is **looser than ports need**. Relays,
destinations and flows with one member are judged as before. But the excuse covers every packet between members, though only
the destination's cap can hold or drop one behind the port:

- `left` sends 18 Mbps under a cap of 10 to `right`, whose cap of 25 has room, so it needs no excuse while that cap is
  served. On attached servers it may now be billed for all 18. A bill for packets that the source's own cap dropped would pass.
- Lost packets count towards the source's floor, so `left` would reach it if its routers forwarded nothing. `right` is
  exempt from floors. `giver` no longer shows that it needs the packets which it shares.
- The wait at the source's own cap counts as doubt, so a wait of 100 ms hides an excess of about 10% in these flows.

As strict as ports allow would be to excuse a packet only while its destination's cap can be full, to bound that bill by
the source's cap too, and to leave such a source's floor unjudged instead of counting it as met.

Since then, packets that are lost on their way to a cap with room no longer count towards the source's floor, so `left` is
owed its floor again. The other two points stand.

## From `5d349317` to `2071be0a`

A model that wrote none of these changes read every changed or removed check. It ran the old form only where a row says so.

### Looser

| test | change | verdict |
| --- | --- | --- |
| `floor()` in `tests/network/host.py` | A missed floor is skipped on a starved machine | **Looser**, on purpose. It wraps only lower bounds, and the suite's own load does not count. But any starved second of the last 15 excuses a miss in any other, and stolen time on any one of the suite's cores does. The module's name also kept the second checker from starting, which is mended |
| The `Conditions.*` on what a server dropped unheard | Removed. `CutServer.ThatStaysAwayLong*` asks for `traffic_unknown` in their place | **A weaker promise** after 30 s, and now [a known issue](bugs/maintenance-looks-unknown.md#a-long-cut). Up to 30 s it is stricter |
| `NewLeader.StillDatesAnEnd*`, `expect_that_it_stays_full_on()` | They wait 45 and 60 s, not 30 | The first is **looser** in time, by the new wait for a dead server. The second looks for longer |
| `NewLeader.KnownIssue*`, `Events.KnownIssueASurvivor*`, `PeerThatKnowsNoBetter.KnownIssue*`, `LoneOldReplica.KnownIssue*` | They ask for "uncertain", "unknown" or "not binding", and no longer for the right value | The old scenes still give the old results, but the product now says so. Sound, if that is the promise. `CallsAnEndUncertain*` does not bound how early its end may be, and no test plays two episodes round a dead server but the random ones |
| `OrderlyStopTest.run_on_another_disk_beside_the_zone()` | A replica has 320 s to become current, not 5 | **Looser**. That fix was undone, and this test and the next are as they were |
| `OrderlyStopTest.TheNextProcessSavesNothing*` | Two servers are cut off, not one | The old scene is now allowed, and `TheOneWitnessThatARevocationMissed*` checks what the wait protected |
| Several `StandingPolicy.*`, `CrashAfterALargeChange.*` | The machine keeps its memory | **An easier scene** for those that ask for the policy, as none is followed after a reboot now. Harder for those that ask for none |
| Two `StayingServerTest.*`, two `LostServersTest.*` | They adopt the usage first, and the former allow a gap of 1 s | **A weaker promise**, which the changelog states. The bills are still exact |
| Three `Reserves.*ButNotForEver` and the like | After a server's loss the rest get 91%, not 98%, until it is removed | **Looser**, which the changelog states. It is still over the floor |
| Three `LostRunTest.*` | They start at 100.5 s, not 100 | **A changed timing**. The old forms were run, and all three fail. The two whose output was read have one more second of an `unknown` gap, and the lost server's gap is whole |
| `Observers.MissNothingOfAServerThatIsRestartedInOrder` | New | It **claims too much**: a real server [can give `traffic_unknown`](bugs/maintenance-looks-unknown.md). `ad039ca2` rightly made it an expected failure. On real processes that commit gave `cap_full` in 2.1 s after an orderly stop, and no `nodes_unknown` in six restarts |
| `alerts_test.yml` | The alert on drops reads the allocators' gauges | The same ratios. It is now silent while no allocator of this release runs |

### As strict, or stricter

| test | why |
| --- | --- |
| Those that compare an export | They expect `last_row`, or strip only that column |
| `PausedServer.*`, `SocketDropsTest.*`, `AttributeTest.*`, `Blame.*` | The same sums and tolerances, with a full socket's bytes added back, and one new bound |
| `OldSplit.*`, `TwoReplicas.ALogThatSplit*` | They ask for a stop that prints the write. A real split of 0.4.0 gave just that |
| `MetricsTest.OnlyTheRegionsMetrics*` | Other figures, in the same scene. It checks the metrics of both kinds of node |
| `SurvivorAndNewLeader.*`, `CutServer.*` | Exact episodes, with no sorting and no excuse |
| `OrderlyStopTest.ItsDiskIsNotBelievedIfTheMachine*` | A plainer scene, in which only the memory can refuse the disk |
| The other expected failures that became plain tests | The same checks, in `ApiClient`, `StandingPolicy`, `Reserves`, `ReservesAndNewCaps`, `CloneTest`, `UnknownOriginTest`, `ColdStartTest` and `test_queues.py`. The first stop of `ColdStartTest` is as it was, and its second is longer |
| `.ci/run`, `scripts/test` | No stage is gone, and a failed one still fails the run. Exit code 77 now counts as a skip in every stage, not only in one |

## Guests that start

`GuestFlow` began to send before its TAP was up. It now begins when the TAP is in its bridge, as [Linux's own drops in between](bugs/opening-port-bills-the-barriers-drops.md) are billed. A new test has the guest send before the daemon has seen its TAP, and asks for the same exact bill. The author of that fix made this change.

## Events around long cuts and planned stops

The author of the fixes made these changes.

| test | change |
| --- | --- |
| `CutServer.ThatStaysAwayLongHasItsTrafficCalledUnknown` | The same unknown span. The episode must now begin at its true second, where it began at the server's return |
| `Observers.MissOnlyTheLastSeconds*` | Its check now applies to a server with 5,000 busy caps. For one with few, `.TellOfTheLastSeconds*` allows no unknown second |
| `Observers.MissNothingOfAServerThatIsRestartedInOrder` | An expected failure that became a plain test |
| `CopiesOfTheFirstRelease.*` | The expected failure of `CopiesOfAnEarlierRelease`, with the same check. Its region is now of level 1, as every region of 0.1.0 is, and has no first group. It fails without the fix |
| `Conditions.SlicesThatGiveAFullCapItsFloor*` | The same three cases, made from lines by `rate_of()` |

## Plans

The author of [plans](plans.md) made these changes.

| test | change |
| --- | --- |
| `DeepFeed.*`, `TwoReplicas.*` | They compare the last delta only if the command took a version. Results and whole images are still compared after each |
| `ByHand.AnOldDiskThatIsTrusted*` | It wrote the same cap each time, which now takes no version. Each write has another cap |
| The second checker | One more group and flow, which is boosted and suspended. Nothing else of its workload changed |
| `HeavyChanges.AreKnownByTheirWork*` | One address added to a large group, or moved out of it, is now light, and `MemberEdits.*` requires that. The heavy cases name prefixes over all of its members |

## Late nodes

The author of [late-nodes](late-nodes.md) made these changes.

| test | change |
| --- | --- |
| The checker of all lease tests, `Fleet::follow()` | A lease may now resume up to 200 ms after its end, as the rule has changed. The gap counts as part of the lease, so no proof of silence may touch it, and each proof is checked again when the lease goes on. A short lease still may not resume. `Lease.DoesNotGoOn*` tests the bound |
| `FloorKnownIssue.AFloodOnAnOwnerWithAnEighthOfACore` | It was a plain test for a while, but lies on the edge, at 88.5 to 92.2%. It is an expected failure again, with the same bound, on the first of 12 seeds that misses |
| Two rules in `safety_rules.toml` | Their text follows `extend_lease()` |

## For the standby

| test | what has changed | why |
| --- | --- | --- |
| The rig of `tests/network`, and `test_attach_region.py` | Servers have `"standby": false`, **which is not the default that users get**. They have a standby in `test_attach_{standby,bridges,kinds,tunnels,wrapped}.py`, and beside the last release | Nearly every other suite has tests that kill or pause the one process, to see what the kernel does without it. The setting is still by suite, so their other tests, and `layouts`, go without one though they need not |
| `scripts/bench-attached` | It waits for the standby before it measures | [The standby's start](standby.md#what-is-left) can cost the lease on its one core |
| `test_tells_systemd_of_its_process_*` | It skips the watchdog's notices | They now come first |
| The second checker's `kill` and `pause` of a router, and the demo's | They reach all of its processes | They stand for the machine |

## The wire server

`test_dpdk.py` went with the example. `test_wire.py` has its checks with the same limits: unchanged packets, counted bad
ones, one cap over two servers and two threads, each flow's order, and ECN marks in both families. It adds the bill. It no longer has
a relay share the cap. A second reader noticed that the marks had been left out at first.

`test_tcp_fills_its_cap_*` has eight flows in place of one, with the same floor, ceiling and time. The floor is promised to traffic that keeps
offering the cap, and [one flow did not](bugs/one-flow-backs-off.md) in one run of eight.

## For a full machine

| test | what has changed | why |
| --- | --- | --- |
| `RealSliceThreads.AllButOneKeepTheirPriority` | It is gone | It held the opposite of the [new rule](no-cliff.md#the-second-round) |
| `RealSliceThreads.GoAheadOfALargeFleet` | As `GoAheadOfServers`, it asks for niceness -10 in place of -5, with any roster | The same |

## With TCP beside UDP

| test | what has changed | why |
| --- | --- | --- |
| `FastTcp.PacedSenderThatFillsItsSlice*` | Nothing, in the end. For a while it sent at the whole slice for 250 ms in place of 500 | That hid [a slip in the product](slow-start.md), which is mended |
| `Downloads.KnownIssueASlowStart*` | It plays seed 66 in place of 111 | 111 is mended, and is now among `DownloadSeeds` |
| `FastTcp.UdpThatHasOnceHadToWait*` | Its burst has 800 packets in place of 400 | It was new, and had never passed: 400 did not set its scene |

## On a starved host

| test | what has changed | why |
| --- | --- | --- |
| Three tests of `test_attach_queues.py` with a bystander | Its wait for 75% is inside `floor()`, and each look reads only the last 3 s. The caps are judged as before | [Starved senders](ci.md#two-failures-that-were-the-hosts) did not offer that much |
| `Faults.*`, and the other tests of the lab and the rehearsal that need a valid run | They are skipped if the harness's own loss is all that makes the run invalid, and stolen time was measured | The same rule as in `tests/network` |

## For shards that stay

| test | what has changed | why |
| --- | --- | --- |
| `ShardsInDebt.*` and `Shards.OfAllOfAnOwnersBallotsWaitForEachOther` | All of the owner's shards are in use, and not only the one in debt. The assertions stand | They test the notice, which [one busy shard no longer gets](moving-shards.md). A new test has the old scene |
| `FloorKnownIssue.ShardsThatReturnUnder*` | It is the ordinary `AReplicaThatReturns.CostsFlowsBetweenFullCapsNoFloor` | It passes |

## For sealed control traffic

| test | what has changed | why |
| --- | --- | --- |
| `Ports.RecordedMessagesDoNoHarmWhenReplayedCutShortOrRedirected` | Every node must turn away every copy. Before, the receiver took the whole ones. It counts the refused and the shed together | A datagram that names a peer with no session cannot be told from one sent before a restart, and is shed |
| `OtherVersion.IsNamedByStatusUntilItIsUpgraded` | Its frame has version 7, not 6 | 6 is now that of sealed frames |

## For usage in backups

| test | what has changed | why |
| --- | --- | --- |
| `NewPlace.ARestoredRegionBillsTheLostOnesUsageOnceItIsAdopted` | It restores with `--without-usage`. The assertions stand | It expects an empty bill until the adoption. A new test restores the usage |

## For quotas and customers' tokens

These, and those of the sections before and after, have had [a second reader](checks-routers-last.md#the-changed-tests).

| test | what has changed | why |
| --- | --- | --- |
| `CustomerTest.ItExpiresDiesWithItsGroup*` | It reads the first group's serial with the operator's token. The assertions stand | A customer now sees its own serial as 0. Any other would still show |
| `Quotas.KnownIssueAGroupThatAnImportBringsBack*` | It is an ordinary test, with more cases | It passes |

## For the oldest level

| test | what has changed | why |
| --- | --- | --- |
| Every fifth random seed | It plays level 2, not 1 | [No region runs at level 1](levels.md#the-oldest-level) |
| `OtherVersion.*`, `TransportTest.RefusesFramesOfAnotherVersion*`, `WithoutTcp.OnlyShortAnswersDoAtTheFirstLevel`, `ColdStartTest.NoDateMovesBeforeLevelTwo*`, and `Reserves.*` at level 1 | They are deleted | So is what they tested. `FrameTest.RefusesEveryFlippedBit*` covers another version |
| `SessionStory.TheAloneRateRisesOnlyWithANewSession` | It is `*OnlyOnceTheOwnerHasTheRoster` | It ran at level 1. From level 2, an owner that follows the roster tells its servers. The rate must still not rise before |
| `OldSplit.AnImportWithAllItsStepsRaisesNoDoubt` | It expects one more version | The level rises by itself. A fork would leap |

## Two new tests that could fail by timing

A tester (a model) found both by stopping the nodes at random, and proposed these changes.

| test | what has changed | why |
| --- | --- | --- |
| `test_packets_that_have_waited_for_the_destination_*` | It judges the cap and the floor, and no order | Its packets go to two addresses, so they are two flows. It failed in 1 run of 28 |
| `NewPlace.ABackupBringsTheBillBack*` | The new region is created 6 s later. The assertions stand | It failed in 1 run of 36, by reading because both regions had the same second. The command then leaves that interval out, and says so |

## A test that raced a server's start

`BadDisk.AServerOnAnothersFile*` failed in a run of the tests on `d1dbf980`, and then in 16 of 98, as none of its packets had passed. It waited for `status` to call a restarted server ready.
That still showed the stopped process's last heartbeat, at once in 28 of 28 runs, while the first packet passed a second later. The test now waits for that packet, and its assertions stand. It then passed 63 of 63.
