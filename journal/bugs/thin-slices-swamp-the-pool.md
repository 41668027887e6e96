# Thin slices swamped the pool again and again

**Found by** the simulator: `storms` 96 with `--workers 2`, on `a0eaa02`. Other builds drew that run differently, and passed.

**How it showed.** With no fault, a group sent 80% of its cap of 20 Mbps in jumbo packets over 17 servers. For 3 s it lost a quarter of them, and its slices changed a thousand times a second.

**Cause.** The owner measures the flows that have no slice by their asks. A chance lull lowered that estimate from 76% of the cap to 48%, soon after the cap had been full, and while only seven servers had reported.
The cap seemed to have room, so thin flows got slices of three times their demand. That swamped the pool, which made the cap full, which cut the slices, which gave the cap room again, every 2 ms.
On a cap that was lately full, a flow that gets a slice is taken off the estimate. So each round lowered it further, to nothing, and kept the cap lately full.

**Fix.** On such a cap, thin slices leave the pool its reserve over all that it is asked for. Nothing is ever taken off that second measure.

**Tests.** `PlanStory.ThinSlicesGoBackToAPool*`, and `Sharing.ThinSlicesDoNotKeepSwampingThePoolAfterALull`, whose three stories got 74 to 84% before. Of 800 such stories with a lull of 30 to 130 ms, 4 missed the floor before and none after. The first seed passes on `a0eaa02` with the fix.

It also mended an expected failure, now `EvenLongPaths.CarryThinDemandThatHopsEveryTenthOfASecond`: 100 of 100 seeds missed the floor before, and none after.

**Cost.** For 400 ms after a cap was full, thin flows may use tokens where they had slices. Both builds played the same seeds from 24100000, on which nothing was tuned:

| family | runs | that differ | mean of the emptiest seconds, % | mean shortfall, % | missed a floor |
| --- | --- | --- | --- | --- | --- |
| `storms` | 276 | 188 | 97.42; 97.41 | 4.45; 4.49 | 2; 2, under huge trains |
| `ceilings` | 92 | 80 | 98.05; 98.05 | 3.67; 3.67 | 0; 0 |
| `loads` | 46 | 3 | 97.86; 97.86 | 1.83; 1.83 | 0; 0 |
| `shapes` | 91 | 0 | 98.60; 98.60 | 1.38; 1.38 | 1; 1 |

The storms' shortfall was lower in 100 runs and higher in 88. The largest rise, of 8 points, came where a fault struck another leader, and so the majority.

The simulated peak workload, on seeds 101 and 102, fell short by 0.112 and 0.109% before, and by 0.111 and 0.106% after. The delay of smooth caps was the same. Recovery at p99 was the same on the first seed, and rose from 94 to 148 ms on the second. TCP was not measured.
