# lab-passes-crashes

**How it showed.** `lab run` printed "Every promise held" and exited with 0 after every node had been sent SIGABRT, and when no promise had been scored.
Any complaint about the harness turned a passed cap into exit 2, and so did a packet that the product had repeated or damaged. `lab rehearse` gave 2 for a crash.

**Cause.** The verdict looked only at the auditor's breaches, and put the harness's complaints first.

**Fix.** `lab/verdict` forms the verdict. A crash or a damaged packet gives exit 1, always. A breach that rests on packets that did arrive stands in an invalid run,
unless the complaint is one that can fake it: a fault that failed, a stepped wall clock, or too much doubt about paths or clocks. The last line names what was not scored.

**Tests.** `Verdict.*` and `LabRun.FailsIfANodeCrashes` in `lab_test`; `Rehearsal.FailsIfANodeCrashes`.

**Cost.** `report.json` has the new list `failures`. Records of earlier runs still open, and each of their complaints is taken as one that could fake a breach.
A run in which nothing was scored still exits with 0, and says "No promise was scored".
