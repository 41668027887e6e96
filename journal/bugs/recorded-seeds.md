# recorded-seeds: random schedules that were known to miss a floor (1 of 13 open)

| seeds | cause | now |
| --- | --- | --- |
| `loads` 9100380 | [stale-advice](stale-advice.md) | passes |
| `storms` 9002946 | [two-full-caps](two-full-caps.md) | passes |
| `storms` 9002251, 9007011 | a blocked queue: [burst-returns-as-a-hole](burst-returns-as-a-hole.md) | pass |
| `ceilings` 155, 338, 377, 441, 818 | [trains-starve-smooth-traffic](trains-starve-smooth-traffic.md) | pass |
| `loads` 63000132 | two holes in one second: [burst-returns-as-a-hole](burst-returns-as-a-hole.md) | passes |
| `loads` 42000192 | [asks-swamp-the-owner](asks-swamp-the-owner.md) | passes |
| `loads` 9101000 | one ask for each packet of many lumpy caps overloads a server | passes, but for its huge trains |
| `storms` 9004999 | an even share of two packets in 1.1 s: [thin-even-shares](thin-even-shares.md) | 0% |

In 9101000 one slow server asked for 290,000 packets a second, and had no time left to read two in three of those that arrived. The backlog lay in its packet socket, so no brake on the owner's could see it.
An ask now covers up to a quarter of a lumpy train (`SwampedServer.StillReadsItsPackets`). In 9004999 a packet is worth 0.69 s of the even share, and the server has that share for 0.9 s.

Each mended cause has a scripted test of its own, which does not depend on a seed's timing.

The 77% at peak and the 74 to 85% in a soak, both on real processes, were not traced or measured again.

`scripts/check-seeds` now also plays `loads`, `ceilings` and `shapes` with the real planner.

## New seeds

These were played on 5a1200b. None passed a cap, and every failure is a missed floor. Only 61000186 was traced.

| family | seeds | under huge trains | other misses |
| --- | --- | --- | --- |
| `storms`, from 62000000 | 1,000 | 2 | none |
| `loads`, from 63100000 | 600 | 7 | none |
| `ceilings`, from 64000000 | 1,000 | 0 | 64000126 (89.7%) |
| `shapes`, from 61000000 | 2,400 | 0 | 13, below |

| shape | seeds, with the emptiest second |
| --- | --- |
| Full ceilings on a slow owner: the ceilings' own floor | 61000444, 61001080, 61001248, 61001944 (88 to 89.8%) |
| Pulses | 61001006 (89%), 61001186 (81%) |
| A ceiling beside trains | 61001491 (87%), 61001527 (84%) |
| A flapping server | 61002033, 61002249 (89%) |
| Two full caps | 61000141 (88%) |
| A long path | 61001082 (78%) |
| A stalling replica | 61000186 (86%) |

Shortly before, 1,000 storms from 51000000 had two: 51000772 (77%, a flow between two groups beside far servers) and 51000844 (the headless floor, 87.5%).
With three workers, 120 shapes from 66000000 had two: 66000009 (87%) and 66000030 (89.9%).
