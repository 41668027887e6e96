# Sparse jumbo packets are lost far under the cap (fixed)

**Found by** a benchmark: `scripts/bench targets --only move --seed 94102` on `c1d4a0c`.

**How it showed.** A group at a fifth of its cap of 20 Mbps lost 21.5% of its bytes, with no fault. Two rows on 96 servers repeat it in the simulator:
3.85 Mbps of mixed sizes on 41 servers, and then 2.6 Mbps in packets of 9,000 bytes on 25 of them. Without the first row nothing is lost.

**Cause.** The first row earns each server a slice just above the even share. Such a slice is held only for the short lease, 170 ms, and its meter refuses a packet that it could not pay off by then.
The shaper had a limit of its own, 250 ms. So it gave the packet a place at the slice, the packet never asked the pool, and the meter refused it until its hold ran out.

**Options.**

| option | result |
| --- | --- |
| A lower fixed limit in the shaper for slices above the even share | 60 ms ended the loss in an earlier experiment. But the short lease varies from 170 to 400 ms, so two limits could disagree again |
| **Ask the meter itself,** on arrival and after a raise (`Meter::can_repay`) | 0.000% lost. The worst delay of that run falls from 81 to 4.5 ms, as packets that could only just be paid had waited for a renewal |

**Why the lab passed it.** The judge of caps with room skipped every second with under 50 packets, and this flow has 36. It now judges a sparse flow over as many seconds as hold 50 packets.
On the old code it fails the two cases below with 76% and 78%.

**Tests.** `SlowSliceWithRoom.LeavesPacketsThatItCannotPayForInTimeToThePool` (11.6% and 12.7% lost before), `PlainBreaches.ASparseFlowUnderTheCapThatLosesAFifth`.
