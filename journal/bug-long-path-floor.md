# long-path-floor: floors of 54 to 89%, and loss under the cap, at 20 ms each way (partly open)

A token costs the cap its round trip of each second, so a pool on such a path starts from about 95%.

| how it showed | cause | fix | simulated, before and after |
| --- | --- | --- | --- |
| One server has half of the traffic | A quiet link learns its round trip slowly, so its asks were dated too early and not counted | Asks count if they are up to a round trip older | 79%; 94% |
| Trains between two groups | They looked dense at first, and their slices counted as in use, so they went back to the pool slowly | A slice of lumpy, thin traffic counts as idle | 63%; 93% |
| A group at 40% of its cap, on and off | The whole pool was cut at once for slices that took 90 ms to arrive | A share in use moves gradually on any cap that is over half used | 13% lost; 0.5% |
| The same | Asks for a backlog that the slices carried in the end made the cap look full. And servers looked silent, and were refused, until their links had learnt the longer path | A swamped pool makes a cap full only after four round trips, and only if some asks are not in the reports. A cap with room lends to a silent server | 0.5% lost; under 0.01% |
| Trains of 2% of a second | The first report took them for a tenth of their size, and so for a dense flow. Too few arrived for it to be corrected | A server with a slice of a full cap reports a doubled lump, however rough its estimate | 71%; over 90% |
| Trains at three times the cap | What was asked for of each was too small to count as lumpy. So bursts were not spread, and each cost a round trip at its own rate | Every busy pool spreads its bursts by its round trip | 88.6%; over 91% |
| Thin flows between two full caps, with 2% loss | The [fix for two full caps](bug-two-full-caps.md) took a thin slice's chance lulls for idleness, and wore the flows' weight down. The release before it got 94% | The weight allows for an arrival or two, and falls only while the cap thins | 87%; over 92% |

**Tests.** `FloorOnALongPath`. The second checker's `--scripted paths --servers 8 --seed 74520` had given 89% on real processes, with 10 ms and 2% loss. One run now gave 93.8%.

**Cost.** On a long path, flows stay on the pool for longer: twice the asks for the on-and-off group. A cap with room loses the tokens that it lends to a server that has just died.

**Still open.**

- Two full caps that share a flow, and each have other traffic too, get as little as 79% in their first 3 s: 4 of 60 random cases, and `FloorKnownIssue.TwoFullCapsOnALongPath`. The shared flow leaves its slices idle while it waits for the other cap, and shares move slowly.
- In a grid of 144 runs with one flow, 3 got 89%, all between two groups.
- A flow of 80% of its cap that changes server every second loses up to 1.4%, where it lost up to 5.2%. Its first report is a fifth too high, and makes the cap full for 100 ms.

**Tried.** Adding two round trips to the proof that a cap is full hardly helped that last case, and took the grid's misses from 8 to 17 of 96. Giving smooth traffic a queue in place of its burst mended the trains, and took a pair of groups down to 79%.

**Also open.** With a round trip of 40 to 48 ms and 4.5% loss, small caps have single seconds of 88 to 89% (`FloorKnownIssue.SmallCapsOnLongAndLossyPaths`; finding 34 of the [independent check](independent-check.md)).
The same plans gave 91% before the last fixes to the floor, so one of those may have caused it. No fix was tried.
