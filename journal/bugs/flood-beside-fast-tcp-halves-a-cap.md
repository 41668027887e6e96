# A fast UDP flow beside TCP left a large cap half used

**Found by** an independent tester of [fast TCP](../fast-tcp.md) (a model). Release 0.5.0 has it.

**How it showed.** Eight CUBIC flows filled a cap of 2 Gbps on one attached router. When 1.2 Gbps of UDP joined them, whole
seconds held 42 to 53% of the cap, and the UDP lost nearly half. `explain` said `full socket` and `not sent`.

**Cause.** The UDP went through TCP's queue, and so through a thread that could not carry it. It got there
[in four ways](../tcp-at-true-rates.md#udp-beside-tcp).

**Fix.** TCP leaves the top of its lane to other traffic, which is decided on its own core.

**Tests.** `FastTcp.*Udp*`, and `scripts/bench-tcp --only mixed`.
