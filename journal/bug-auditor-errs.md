# auditor-errs

Four faults of the auditor.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 108.8% of cap ÷ N was reported of a server that had a lease | A stop was taken to end, when it was in force at last, whichever process then had the seat. So a replacement counted as down for good | A stop ends at the node's next start at the latest | `Records.AStopThatEndsAfterAnotherProcessTookTheSeatLeavesThatOneRunning` |
| Traffic after 71.6 minutes was misjudged in stories written in code | Records keep microseconds in 32 bits | The auditor refuses such a run, as scenario files always did. A story that needs age plays it before time zero | `Records.ARunWhoseTimesWouldWrapIsRefused` |
| Plots of an unlimited cap were blank | The axis reached up to the cap | It is scaled to finite values, and the line is left out | `Plot.OfAnUnlimitedCapIsScaledToItsTraffic` |
| 1,400 changes of 21,000 members kept `check_reads` busy for many minutes | Each read went through every member of every change, for every member | Changes are indexed by group and by member | `Records.EachOfManyChangesOfMembersIsReadBack` |

**Cost.** None measured. Wider times were not built: they would enlarge every packet's record by half, and change the records' format.
