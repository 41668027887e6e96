# The library believed groups from before a reopen

**How it showed.** A data plane closed its server, kept its flow table, and opened the server again after an address had joined a group. That flow passed 500% of the cap.

**Cause.** A `tidegate_groups` entry is fresh if it has the table's version, and every server counted versions from 1. Two servers of one process could confuse their entries in the same way.

**Fix.** The count starts from the server's random seed. That also covers a flow table that outlives the process, which a counter for the whole process would not.
An old entry now matches by a chance of one in 2³².

**Tests.** `cluster_test Library.RefreshesAFlowsGroupsFromBeforeItWasReopened` and `node_test TableVersion.*`.

**Cost.** None.

**Review.** `TableVersion.*` fails without the fix, and the first reproduction passes. [A stalled batch](paused-workers-leak.md) could still go by an old table.
