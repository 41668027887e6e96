# full-disk-holds-up-limits: one full disk held up a change of limits

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a brief outage, `fleet limits` waited for as long as one server's disk was full, and `status` named nobody.

**Cause.** The change waits until no server could go back by its outage record, and that server could not clear its record.

**Fix.** The record [has its room from the start](full-disk-keeps-withdrawn-policy.md). It also counts as clear once its copy in memory is gone, since no process believes it then. So a disk that fails in any other way holds nothing up either.

**Tests.** `OutageRestarts.ADiskThatTakesNoWriteAfterAnOutageHoldsUpNoChangeOfLimits`.

**Cost.** None.

**Tried first.** Dropping the wait. A server that cannot use `/dev/shm` cannot know that the copy is gone, so it still waits for its disk.
