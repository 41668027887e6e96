# A region that was created anew dropped its servers' usage from bills

**How it showed.** An independent tester followed the steps for the loss of every allocator's disk, after which the servers hold two days of usage. Three cases were billed too little, with no gap.

| case | cause | now |
| --- | --- | --- |
| A server had lost its disk too | Its account began with its new disk | If any server brings records from before the region, each first server that brings none is a gap from then (`LostRunTest.InARegionThatIsCreatedAnew*`) |
| The group was newer than the backup | Its old serial had no name, and was in no list | It is [listed as `#SERIAL`](lagging-replica-omits-groups.md) |
| A client created the group again before the restore | A restore leaves a live group its serial if the backup's is another region's | The same: the old bytes are under `#SERIAL`, and the new group starts from zero |

**Second fix.** In the last two cases `usage NAME` still showed none of the old bytes and no gap, as a second tester found. Statements carry serials alone, so the new region cannot tell whose the bytes are.
A serial does tell which [stretch](serial-given-twice.md) it is from. An interval that holds nameless bytes of another stretch than the region's is now a gap, for all its seconds.
At first a restored group was spared that, until a tester deleted and created one again after the backup. The gap closes if a restore names the last such serial (`NewRegionTest.*` in `telemetry_test`). These replace the expected failure, whose new serial followed the old one, as none of a new region does.

**Ruled out.** Always taking the backup's serial would detach a long-lived group from its usage when another region's backup is restored. The configuration cannot tell the two cases apart. It would also lose the bytes between the creation and the restore, with no gap.

**Cost.** A new machine among the first servers of such a region is a gap for the time before.
Every group shows the gap, also those whose bytes are whole.

**Review.** An independent tester found two twins.

| what happened | cause | now |
| --- | --- | --- |
| A server was drained shortly before the loss. Its 1,000,000 bytes were missing, with no gap | No node that was left knew of it | Servers state each departure from the roster. A new region makes such a server a gap up to then (`LostRunTest.SoIsAServerThatWasDrained*`). Both the roster and the region's founding are stored, as a tester then restarted the peers and the replicas (`LostRunTest.ThatHolds*`) |
| After `--trust-disk`, a restore did not give back a serial that the recovery had given up, if the name existed | A serial that the state did not know was taken for another region's | The state keeps the region's first serial, and only lower ones can be another's (`Identity.ARestoreGivesBack*`) |

Testers then found [six more cases](lost-books-forget-servers.md), and that file has the present rules.
