# Changes of leader and stuck disks repeated, merged or lost episodes

**Closed** by [deriving events up to a mark](../final-events.md), which replaced the code and most of the tests that this page names. `Conditions.ABeginningThatWasUnheard*` has the last story.

**Found by** the tester who checked a record against the promises (a model), with 24 caps that were full in turn.

| how it showed | cause | fix |
| --- | --- | --- |
| A survivor of an outage that then led logged 8 episodes twice | It looked back over seconds that it had watched | A replica looks back once, as it begins to watch |
| Allocators that restarted in turn dated ends up to 5 s late, and merged episodes | A leader looked back 18 s, and then waited 10 s more, by when it had left too | It looks back to 20 s before the last logged event of a cap, up to five minutes, and ends at once what was over. The longer look alone still merged three episodes of 44 |
| A survivor that was restarted lost the outage's episodes | It looked back only to its book's last entry, and the book had gone on | A new process that has followed no leader looks back in the same way, up to six hours |
| With all allocators' disks stuck for 35 s, 23 of 57 episodes had no event | The seconds in which it stood still were skipped | That counts as [a pause](no-events-without-a-majority.md) |
| A server's disk that was stuck for 30 s hid episodes | After 10 s it took no more samples | It goes on until 200,000 lines wait |

The tester of the fixes to bills and events (a model) found the same repeats and merges after a pause of all allocators. Its script shows neither with these fixes.

**Tests.** `Conditions.ItReportsThatEndAtOnce*`, `Events.ASurvivorThatThenLeads*` and `*BrieflyStuckDisk*`. `Survivor.ThatRestartsTellsOfACap*` runs in simulated time: two tests on real processes passed without the fix, as their outage was shorter than any leader's look back.

**Cost.** Up to 300 sweeps after an election, and after a start of all allocators [one more for each second of their absence](events-wait-for-sweeps.md), up to 21,600. Ends of earlier conditions wait for those.

**What that left open.** An episode that was under way as a server's disk came back was once dated 2 s late, as a beginning that is logged cannot be moved. Events about nodes have [a page of their own](restarted-survivor-loses-events.md).
After a pause of all allocators for 12 s, one beginning of 34 was 2 s late too, which was not traced. `Conditions.KnownIssueABeginningThatWasUnheard*` shows the likely cause.
