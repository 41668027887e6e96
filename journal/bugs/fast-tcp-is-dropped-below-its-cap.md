# fast-tcp-is-dropped-below-its-cap: a speed test got a third of 10 Gbps

**Found by** a tester who played a new customer (a model).

**How it showed.** Under a cap of 10 Gbps on one attached router, one CUBIC flow got 3.4 Gbps and eight got 8.6, with up
to 1% dropped below the cap. `explain` blamed slice lag.

**Cause.** A burst closed the lane, and left a debt of 6 ms before a queue of 3. The pause that followed cost the slice.
[The journal](../fast-tcp.md#the-trace) has the trace.

**Fix.** Fast TCP keeps its lane, and what overflows waits at the worker for up to 20 ms.

**Test.** `FastTcp.WindowsOfOffloadedPacketsLoseNothingBelowTheSlice`, and the rest of `FastTcp`.
