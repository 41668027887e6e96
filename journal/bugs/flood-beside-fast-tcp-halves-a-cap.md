# Open: a fast UDP flow beside TCP leaves a large cap half used

**Found by** an independent tester of [fast TCP](../fast-tcp.md) (a model). Release 0.5.0 has it.

**How it showed.** Eight CUBIC flows filled a cap of 2 Gbps on one attached router. Then UDP joined them for 4 s, in
packets of 1,428 bytes. The router, both hosts and the allocator shared four cores. Each row is one run.

| release | UDP's address | UDP sent | whole seconds beside it | UDP lost |
| --- | --- | --- | --- | --- |
| 0.6.0 | the same | 1.17 Gbps | 42 to 51% of the cap | 47% |
| 0.6.0 | another | 1.15 Gbps | 51 to 53% | 43% |
| 0.5.0 | the same | 0.77 Gbps | 28 to 67% | 47% |
| 0.5.0 | another | 0.61 Gbps | 23 to 38% | 45% |

The cap held, and the bills were exact. `explain` called the drops the provider's: `full socket` and `not sent`.

**Cause.** It is only partly traced. `full socket` means that the daemon could not read its TAP in time, so the UDP was
going through the daemon, and not being decided in the kernel. Probably TCP fills the lane, the UDP that overflows it goes
to the daemon, and the rest of its flow must follow to stay in order. A thread that never catches up never hands the flow
back. With more cores the limit may be higher.

At 60 Mbps, UDP beside such TCP lost 2 to 3%, and stayed in order.

**Test.** None yet.
