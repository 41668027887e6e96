# quiet-cap-drops-at-peak: a flow at a quarter of its cap lost packets for part of a second

**Open, and no test shows it.** It may be a cost of the fixes to the floor.

**How it showed.** In two of three [runs at peak](floor-costs.md#the-peak-workload-on-real-processes) of 8c13863, one group of 30,000 had a second with 87.9% and 72.7% of what it offered. Each was one steady flow on one server, at 20 to 25% of its cap.
The same seeds on 0f7d257, judged by the same auditor, did not show it.

**Tried.** The simulator plays both seeds without it. The cause was not traced. Such a flow is over its default slice and asks the pool, so one lead is the [brake on asks](bug-asks-swamp-the-owner.md), which lets a server ask nothing more until the owner acknowledges.
