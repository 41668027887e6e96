# Replacing the allocators lost the billing history

**How it showed.** Three `fleet replace` calls of 4 s each left 8% of a week's usage, with `status` healthy. Two replicas that had lost their books called each other whole, and billed 0.

**Cause.** Nothing outside the reconciler knew that a book was being copied, and a visit counted whatever the peer held.

**Fix.** Every answer from a book says whether it is whole. A book becomes whole from a majority that includes a whole one, or from all its peers. So that a new region needs no more than a majority, it is also whole if the servers
have recorded nothing from before it was opened. Replicas ask each other twice a second what they hold (`telemetry/billing/book_extent`). `status` names those that have been copying for 5 s, and the API refuses a removal that would lose records.
A peer that could not be reached is next compared from end to end, not for two hours only. One that holds bytes which cannot be adopted yet does not count as copied, for ten minutes at most.

**Tests.** `UsageTest.ReplicasThatGoAsSoonAsTheyMayTakeNoUsageWithThem`, `TwoEmptyBooksDoNotVouchForEachOther`, `ANewRegionNeedsOnlyAMajority` and `RemovalTest.*` in `telemetry_test`; `Billing.TheOnlyReplicaThatHoldsTheRecordsCannotBeRemoved` in `monitor_test`.

**Cost.** Replacing a live allocator takes as long as the copy. Two empty books answer 503 for as long as the third replica is away. Control messages changed.

**Tried.** Letting a book that is not whole take statements meanwhile. It then ran ahead of the returning replica, and could not adopt its last interval. Taking a newcomer that had not been asked yet for a dead one let `fleet replace` slip through.

**Review.** The tests fail with their rules removed, and both reproductions pass. So did random replacements among other faults, in the model and on real packets. But `status` was healthy for the first 5 s of a copy, which is long enough to go on to the next disk. A region that is older than one interval now reports it as soon as a replica hears of it (`Billing.StatusNamesAReplicaFromTheStartOfItsCopying`).

**Review.** A replica whose book took over 700 ms to answer, as in a slow sync, counted as dead, so its removal needed only one other whole book. If its node is still heard, the others must now have copied from it, or the operator must give `--powered-off`,
which `fleet replace` now takes too. `RemovalTest.AReplicaThatRunsIsNotDead*` and `Billing.AReplicaThatRunsButDoesNotShowItsBook*` fail without that. The second uses a book that cannot be opened in place of a slow one.
