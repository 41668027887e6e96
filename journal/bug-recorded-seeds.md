# recorded-seeds: random schedules that were known to miss a floor (4 of 13 open)

| seeds | cause | now |
| --- | --- | --- |
| `loads` 9100380 | [stale-advice](bug-stale-advice.md) | passes |
| `storms` 9002946 | [two-full-caps](bug-two-full-caps.md) | passes |
| `storms` 9002251, 9007011 | a blocked queue: [burst-returns-as-a-hole](bug-burst-returns-as-a-hole.md) | pass |
| `ceilings` 155, 338, 377, 441, 818 | [trains-starve-smooth-traffic](bug-trains-starve-smooth-traffic.md) | pass |
| `loads` 63000132 | two holes in one second: [burst-returns-as-a-hole](bug-burst-returns-as-a-hole.md) | 89.3% |
| `loads` 42000192 | [asks-swamp-the-owner](bug-asks-swamp-the-owner.md) | 18% |
| `loads` 9101000 | one ask for each packet of many lumpy caps overloads a server | 51% |
| `storms` 9004999 | an even share of two packets in 1.1 s: [thin-even-shares](bug-thin-even-shares.md) | 0% |

`FloorKnownIssue.RecordedSeeds` plays 9101000. A brake on asks by the owner's backlog did not change it. Each mended cause has a scripted test of its own, which does not depend on a seed's timing.

The 77% at peak and the 74 to 85% in a soak, both on real processes, were not traced or measured again.

`scripts/check-seeds` now also plays `loads` and `ceilings` with the real planner.
