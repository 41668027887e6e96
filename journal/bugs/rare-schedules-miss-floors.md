# A few random schedules in a thousand miss a floor (open)

**Found by** the simulator, on `c1d4a0c`, with 7,000 seeds of each family that nobody had played: `tidegate sim fuzz --family FAMILY --from FIRST --seeds 7000`.

No cap was passed (100.2% at most), and no check failed but those of the floor. Each seed listed below fails alike on `e1862f2`.

| family | first seed | misses under [huge trains](huge-trains.md) | other misses |
| --- | --- | --- | --- |
| `storms` | 15000000 | 13 | 1 |
| `loads` | 15100000 | 76 | 5 |
| `ceilings` | 15200000 | 16 | 2 |
| `shapes` | 15300000 | 0 | 24 |

They were sorted by their plans. None was traced, and no fix was tried.

| like | seeds |
| --- | --- |
| [A server that keeps pausing](flapping-server.md) | 15301221, 15301497, 15302397, 15302901, and 15303429 with 85% |
| [Two full caps](two-full-caps.md) | 15303193, with 82.8% |
| [Long paths](long-path-floor.md) | 15303306 |
| [A swamped owner](asks-swamp-the-owner.md) | 15303736, with 79.4% |
| A replica dies as one server's path goes bad | 15300743 and 15301859, with 85 and 87% |
| A quiet address beside a flood | 15300927, with 89.4% |
| After a repair | 15103964, with 89.3% |
| An outage of 1 to 1.6 s on thin even shares | 15103601, 15104467 and 15104600, with 41, 56 and 25% of cap ÷ N |
| Not sorted | 15104912, 15304113, 15304165, 15304197 and 15304830, down to 82.7% |
| The later ones, not sorted | 15006345, 15205107, 15206646, 15305011, 15305085, 15305202, 15305531, 15305745, 15305956, 15306203, 15306472 and 15306957, down to 82.0% |

**Test.** `FloorKnownIssue.RareSchedulesThatAreNotTraced`.

Any change to what nodes send redraws these schedules. At `ae2a2796`, 15 of 24 that were played again still missed, and four of the test's own had stopped missing. So the test gained two more of the seeds above.
