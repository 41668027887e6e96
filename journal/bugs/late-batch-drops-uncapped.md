# late-batch-drops-uncapped: a stalled worker of the library dropped packets that had no cap

**How it showed.** The simulator found it. `tidegate sim fuzz --workers 2 --worker-stall-ms 900` failed the `changes` check in 3 or 4 of 40 seeds: an address that had left its group lost 5 to 50% of its packets.

**Cause.** The judge was right. In the three seeds that were traced, every such packet had passed, in a batch that also held packets of a cap. A batch has one deadline, and a stall outlasted it.
`tidegate server` then asks of each packet whether any cap pays for it. The library had no such call, and the simulator's workers follow the library's manual.

**Fix.** `tidegate_worker_may_send_late()` and `tidegate_may_send_late()` ask the daemon's question, through the same `Worker::may_leave_late()`. The manual's loop, both examples and the simulator use them.

**Tests.** `StallingWorkers.LoseNoPacketThatHasNoCap` and `Library.LetsOnlyAPacketWithoutACapLeaveAfterItsBatchsDeadline`. The same 40 seeds pass.

**Cost.** One more look-up for each late packet. A data plane that does not ask still loses them.
