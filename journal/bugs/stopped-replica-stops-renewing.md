# stopped-replica-stops-renewing: a replica that had slept renewed some leases no more

**How it showed.** A replica's machine was paused for 3 s while a server restarted, or for over an hour. When another replica was lost later, that server lost its lease each 400 ms, and the cap got 70%.

**Cause.** The replica began a new count only after a silence on its own clock, which had stood still. The server's new stamps could not be compared with the one that it had kept, so its counts renewed nothing.

**Fix.** `Grantor::count` also begins anew at a stamp that is unrelated to the kept one. That claims less than before, so it is safe.

**Tests.** The two `LongRun.AReplicaWhoseClockStoodStill*`; `Aged.ClocksThatStoodStillFor61MinutesLeaveNoTrace`.

**Cost.** None.

**Review.** Its tests fail with this fix and [the hour's](lease-after-an-hour.md) taken out. That review's long faults include stopped replicas, and found nothing.
