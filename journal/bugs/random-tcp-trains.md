# Open: TCP in random trains leaves a full cap a second of 88%

**Found by** the fixer of plans (a model), in the simulator. It was not tried on real processes.

**How it shows.** Two of 450 random cases of TCP missed the floor on `3d890609`, and still do. Both had allocators 20 ms away.

| case | what the plans show |
| --- | --- |
| One server carries a cap of 10 Mbps, offered 144% in trains of 20: 88.3% | Its first report, of 97%, stands for 1.5 s. So the cap is not full, and goes from the pool to that server in small steps, each of which waits for a debt of about 280 ms |
| Trains of 10 make 45% of a cap of 100 Mbps, beside a flood on three other servers: 89.0% | Their slice is half of the cap, and all slices are all that their servers get. So the flood cannot use what the trains leave |

No fix was tried.

**Tests.** `FloorKnownIssue.RandomTcpTrains*`, which also require 80%.
