# shadow-loses-packets

**Showed.** An independent tester set and removed a ceiling in a shadow group, 20 times under 80,000 packets. With two threads 87 were lost, and nothing counted them. Moving the address to another shadow group lost 80.
The library lost 2,720 of 1.8 million with a worker, and 121 with `never_hold`. The metrics also showed real drops for the group.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| A worker held a shadow packet until the control thread had judged it. Held packets are dropped when their address changes slot, or when there are too many | It forwards the packet at once, and sends the control thread a ghost to measure. If 16,384 ghosts wait, the next count as packets that enforcing would drop |
| A light change wrote its addresses before their slot had limits, so a worker found a cap of zero | The limits are put in force first, as in a heavy change |
| A worker that had just found a packet's slot met it closed | A slot that refused nothing goes on so once closed, and a ceiling's still pays its group |
| Ghosts that were queued at a cap when it closed, or was enforced, counted as real drops | They are not counted |

None of those runs loses a packet now. The share that `explain` says enforcing would drop stayed within 0.001, at six loads from 0.4 to 40 times the cap.

**Tests.** The `Regrouping` tests that name a shadow or a ceiling, and `Feed.ASlotHasItsLimitsBeforeAnAddressLeadsToIt`.

**Cost.** About 1 MB for each worker, by the size of the queue.

**A new enforced ceiling.** With `never_hold`, that still dropped packets until its lane opened: 19 of 600,000 in 24 changes. The lane now opens with the limits, before any address leads to it: `NeverHolds.ANewCeiling*`, an expected failure until then. The real case was not run again.
Only 512 slots are opened so in one turn of the control thread, which must stay short. The rest of a larger change still opens a few milliseconds late.
