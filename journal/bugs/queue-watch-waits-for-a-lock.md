# A router's watch on its queues waits for Linux's network lock (open)

**Found by** a full CI run on a busy machine.

**How it shows.** `test_a_loss_that_it_could_not_trace_is_a_gap` allows a tenth of a second of refused packets in the bill. One run billed about 230 ms of them. The second was marked as a gap.

**Likely cause.** Only `QueueWatch` turns full tracing on, and its dumps of the queues take a lock that all network namespaces share. Making or deleting a device anywhere on the machine holds it. Beside five network suites, such dumps in an empty namespace took up to 302 ms, none of it waiting for a core. Dumps of over 100 ms filled 5% of a minute. The failure itself was not repeated.

By reading, a queue's stall within such a wait is missed too.

**A fix to try.** The program traces a packet every few milliseconds, not only one in 1,024, and turns full tracing on by itself at a refusal. The test is unchanged.
