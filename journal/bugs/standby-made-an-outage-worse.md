# A standby made an outage of the allocators worse

**Found by** the tester of routers (a model).

**How it showed.** A headless router was stopped by a signal for 20 ms. Its standby killed it, and then forwarded nothing until the
allocator was back.

**Cause.** A stop by a signal got 4 ms of patience even when there was nothing to hand over. And like any new process, the heir had no
proof that its table was new enough to pledge by.

**Fix.** Such a process is ended only after 8 s. An heir whose table is as new as a fresh estate's inherits the right to pledge.

**Test.** `VigilTest.ItIsSlowToEnd*`, `EstateTest.InAnOutage*`, and `test_known_issue_takes_over_without_allocators_*`.
