# A review of changed tests

A model that wrote none of the changes read every removed or changed line of a test, a judge, a script and a safety rule from 4214c7f to 4d0a4fa.
Where a scene or a check had been replaced, it ran the old one on the new code.

## Looser, or claiming too much

| test | what had changed | the old form, or other seeds | now |
| --- | --- | --- | --- |
| `EvenLongPaths.CarryDemandThatHops` | It became a plain test, and its issue left the README | At 400 Mbps the flow still gets [55%](bug-hopping-demand.md) | `FloorKnownIssue.DenseDemandThatHops*`, and a row |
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
| `PartingTest.TheNextProcessSavesNothing*` | A wait of five minutes though every witness answers, which was [the bug](bug-cold-start-waits-for-sponsor.md) | No copy of the disk is believed afterwards: `PartingTest.ACopy*Revoked` and `PartingTest.NorByTheSponsorAlone*` |
| `PartingTest.ACopyOfTheDiskIsNotBelievedOnceAProcessHasRun` | A process uses its sponsor's word though the zone is back | It is current within the same 1 s, and no copy is believed: `PartingTest.NorOnceOneHasRun*` |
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
