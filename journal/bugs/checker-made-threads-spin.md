# The second checker's stopped clocks made allocators spin

**Found by** a long run whose two cores had no idle time from its sixth minute. Each allocator took 40 to 45% of a core, and `perf` showed 30 of that in one thread's `pthread_cond_clockwait`.

**Cause.** `stopped_clock.c` sets a node's clocks back by the time that it was frozen, but left the deadlines of timed waits alone. The kernel took those for past.
So the thread that rereads the tokens every second spun for the rest of the run, and a wait for a `std::future` returned at once. A real hypervisor stops the kernel's clock too, so the product has no such fault.

| after 4.6 s of freezes | before | after |
| --- | --- | --- |
| CPU time of a condition's wait of 300 ms | 300 ms | 0.07 ms |
| A future's wait of 300 ms lasts | 0 ms | 300 ms |

**What it cost.** The part `nodes`, random runs and long runs had up to three cores less after their first freezes of allocators. That is a likely cause of earlier runs' starved floors, but those were not run again.

**Fix.** The library moves those deadlines too, as it did a timer's. No limit, fault or traffic has changed.

**Test.** `StoppedClocks` in `test_doctored.py`.
