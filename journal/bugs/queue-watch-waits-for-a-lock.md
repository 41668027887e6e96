# A router's watch on its queues waited for Linux's network lock

**Found by** a full CI run on a busy machine.

**How it showed.** `test_a_loss_that_it_could_not_trace_is_a_gap` allows a tenth of a second of refused packets in the bill. One run billed about 230 ms of them. The second was marked as a gap.

**Cause.** Only `QueueWatch` turned full tracing on, and its dumps of the queues take a lock that all network namespaces share. Making or deleting a device anywhere on the machine holds it. Beside five network suites, such dumps took up to 302 ms. That this hit the failed run is likely, but not proved.

**Fix.** The watch says when its next look is due. While that is over 15 ms late, the program traces every packet.

**Test.** `Bills.test_does_not_bill_what_a_queue_refuses_while_nobody_watches_it` stops that thread.

**Cost.** A copy of each member's packet during such a wait.

**Not built.** The program could turn tracing on at a refusal. But the packets before the first sample would still be billed.
