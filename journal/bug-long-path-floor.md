# long-path-floor: floors of 54 to 89%, and loss under the cap, at 20 ms each way

| how it showed | cause | fix | simulated, before and after |
| --- | --- | --- | --- |
| One server has half of the traffic | A quiet link learns its round trip slowly, so its asks were dated too early and not counted | Asks count if they are up to a round trip older | 79%; 94% |
| Trains between two groups | They looked dense at first, and their slices counted as in use, so they went back to the pool slowly | A slice of lumpy, thin traffic counts as idle | 63%; 93% |
| A group at 40% of its cap, on and off | The whole pool was cut at once for slices that took 90 ms to arrive. The asks meanwhile made the cap look full | A share in use moves gradually on any cap that is over half used, and shares that are on their way count for the pool | 13% lost; 0.6% |

**Tests.** `FloorOnALongPath`.

**Cost.** On a long path, flows stay on the pool for longer: twice the asks in the last case.

**Still open.** The last case loses 0.4 to 0.6% where the target is 0.01%; `FloorKnownIssue.LossUnderTheCapOnALongPath` shows it. The 89% with mixed sizes, 10 ms and 2% loss was seen on real processes. It did not show in the simulator (95.8% or more), and was not run again.

**Tried.** Adding two or three round trips to the proof that a cap is full left 3 to 5% lost, and took trains on one server down to 89.6%.
