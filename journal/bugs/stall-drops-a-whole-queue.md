# stall-drops-a-whole-queue: a short stall cost fast TCP a queue that was not too long

**Fixed.** Found in a trace of one CUBIC flow at 5 Gbps. After its thread had stood still for 13 ms, half of a queue of 18 ms was
dropped, and the flow took four seconds to reach its cap again.

**Cause.** A lane's queue drops at its head, by age. That stands for the bytes ahead only while the lane is busy. A stall ages
every packet, though the sender's window is no larger. A shaper limits bytes, and would have kept them all.

**Fix.** If a line has not been refused for 3 ms, its lane may have run dry, so its 20 ms count afresh. No packet is excused more than
40 ms, or a thread that keeps stalling would never drop.

Each figure is one run of 3 s through one router on six cores, in % of the cap's goodput, which is what `tbf` gives at 20 ms. Old and new
ran in turn. In the first four rows the daemon was stopped for 5 to 15 ms about twice a second. At most 0.3 s of about 40 was stolen in each of those runs.

| Gbps | flow | round trip, ms | before | after |
| --- | --- | --- | --- | --- |
| 5 | CUBIC | 20 | 89, 88, 92 | 98, 97, 97 |
| 2 | CUBIC | 20 | 84, 80, 86 | 94, 97, 98 |
| 5 | BBR | 20 | 96, 98, 98 | 98, 98, 98 |
| 2 | CUBIC | 100 | 56, 76, 86 | 86, 98, 70 |
| 5, no stops | CUBIC | 20 | 99, 99, 99 | 99, 99, 99 |
| 5, no stops | BBR | 20 | 100, 99, 99 | 98, 99, 99 |

With 100 ms, the overshoot of the slow start decides the first seconds, behind `tbf` too.

**Costs.** After a stall a packet may wait 60 ms, not 20. A flow that stays at its cap keeps its queue, so the daemon took 0.7 to 0.9 of
a core in the first row, not 0.4. A CUBIC flow that [outruns its thread](fast-tcp-outruns-a-thread.md) may be slower to back off from it.

**Tests.** `FastTcp.StallCostsNoPacket*` and `FastTcp.ThreadThatKeepsStalling*`.
