# auditor-errs

Four faults of the auditor.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| 108.8% of cap ÷ N was reported of a server that had a lease | A stop was taken to end, when it was in force at last, whichever process then had the seat. So a replacement counted as down for good | A stop ends at the node's next start at the latest | `Records.AStopThatEndsAfterAnotherProcessTookTheSeatLeavesThatOneRunning` |
| Traffic after 71.6 minutes was misjudged in stories written in code | Records keep microseconds in 32 bits | The auditor refuses such a run, as scenario files always did. A story that needs age plays it before time zero | `Records.ARunWhoseTimesWouldWrapIsRefused` |
| Plots of an unlimited cap were blank | The axis reached up to the cap | It is scaled to finite values, and the line is left out | `Plot.OfAnUnlimitedCapIsScaledToItsTraffic` |
| 1,400 changes of 21,000 members kept `check_reads` busy for many minutes | Each read went through every member of every change, for every member | Changes are indexed by group and by member | `Records.EachOfManyChangesOfMembersIsReadBack` |

**Cost.** None measured. Wider times were not built: they would enlarge every packet's record by half, and change the records' format.

**Review.** Each test fails with its fix taken out, but the last one only ran on and on, so it now has a limit of CPU time. The last fault had two twins. Over 1.8 million packets, 1,400 changes of one cap took 132 s, and 1,400 moves of one address 54 s, on a busy machine: every packet was compared with every change.
The cap and the group of a moment are now found by binary search, and a raise or a move is checked only against the packets that it frees. `Records.ManyChangesOfOneCapOrOneAddressCostLittleMoreThanFew` holds that.
