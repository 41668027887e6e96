# lab-passes-crashes

**How it showed.** `lab run` printed "Every promise held" and exited with 0 after every node had been sent SIGABRT, and when no promise had been scored.
Any complaint about the harness turned a passed cap into exit 2, and so did a packet that the product had repeated or damaged. `lab rehearse` gave 2 for a crash.

**Cause.** The verdict looked only at the auditor's breaches, and put the harness's complaints first.

**Fix.** `lab/verdict` forms the verdict. A crash or a damaged packet gives exit 1, always. A breach that rests on packets that did arrive stands in an invalid run,
unless the complaint is one that can fake it: a fault that failed, a stepped wall clock, or too much doubt about paths or clocks. The last line names what was not scored.

**Tests.** `Verdict.*` and `LabRun.FailsIfANodeCrashes` in `lab_test`; `Rehearsal.FailsIfANodeCrashes`.

**Cost.** `report.json` has the new list `failures`. Records of earlier runs still open, and each of their complaints is taken as one that could fake a breach.
A run in which nothing was scored [was mended later](lab-passes-unscored-run.md).

**Review.** Four more ways to pass a broken region were found, and mended:

| what passed with exit 0 | fix | test |
| --- | --- | --- |
| A node that crashed while a scripted `stop` ended it | Only exit 0 or SIGKILL ends a node as asked. Crashes are also counted after the last reads, not at the end of traffic | `LabRun.FailsIfANodeCrashesAsItIsStopped` |
| In a rehearsal, a crash of a node that the script later killed or paused | A node that has ended is not struck | `Rehearsal.FailsIfANodeCrashes` |
| A packet with another address or port | Its identity carries a digest of them | `Sinks.RefuseAPacketWhoseAddressHasChanged` |
| A region that hung, or dropped everything, under demand below the cap | Such demand is owed 90% of what the ideal policer passes | `PlainBreaches.SteadyDemandUnderTheCapThatIsDropped` |

A node that ends before the traffic starts still gives exit 2, as a port in use does. The lab reads no payload past the identity; the second checker does.
Counting that demand by its sending alone raised two false alarms in the first 900 random schedules, where a queue was shrinking. Leaving out what servers in doubt forwarded raised another.
