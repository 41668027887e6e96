# A new queue's losses were billed while the daemon was held up

**Found by** `test_a_loss_that_it_could_not_trace_is_a_gap`, on a very busy machine.

**How it showed.** 411 lost packets were billed, with a gap, where the test allows 180.

**Cause.** Tracing began only once the daemon had read the queue's counters. That probably waited for the kernel's lock on all devices, which is not proved.

**Fix.** A filter counts the kernel's notices of devices and queues. The program traces every packet until 0.1 s after the daemon has seen the last.

**Test.** Only that one, by chance. A test with a paused daemon under `forward-all` passed without the fix too, and was left out.

**Cost.** A copy of each member's packet for that long. With `xdp`, changes of routes and of the firewall count too.
