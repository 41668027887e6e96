# `explain` described a period by the settings at its end

Fixed. Both faults were reproduced on 0.3.0, with five servers and three allocators on loopback.

| steps | before | after |
| --- | --- | --- |
| 18 to 25 Mbps under a cap of 10, then 20, a ceiling of 12, then 15, then no limit | `cap unlimited` above "Dropped 9.79 MB ... offered more than its cap"; the ceiling was "(since removed)" | `cap 10 Mbps, then 20 Mbps, then unlimited`; the ceiling by name with each of its caps; the time of each change |
| 13 Mbps under a cap of 10 for 4 s, then a move to a group with 30 | "Nothing was dropped" | "In old: Dropped 1.5 MB (23% of the traffic)", and the time of the move |

Replicas already logged earlier settings and members. The answer used that log only to pick one group and one cap, and ceilings were not in it.

## Choices

The alternatives were rejected by reasoning, and not built.

- **Caps come from the replicas' log.** Servers record a cap for each second too, but they apply a change at slightly different times, so that list could show a change twice. It is used only if it has a cap that the log lacks.
- **Drops are not divided among the caps.** A second in which the cap changed cannot be split, and its drops could land under `unlimited` again. The table of drops and the table of changes both give times.
- **A log row holds only the ceilings that changed**, as a group may have 10,000. They go in the existing column of former settings, so older files open unchanged.
- **Each stay in another group is a whole explanation of its own.** Joining the stays into one series would add up different customers' traffic, and change the meaning of released fields. Only the summaries cover all stays.
- **Moves are found by set arithmetic.** Moving one address out of a /24 logs the whole /24 as departed and its other pieces as arrived. A test for overlap would say that all 256 addresses had moved.

## Also found

A period ends a second or two before the present, and other groups were looked for only inside it. A question about the present now reads the log to its end, so an address can be looked up right after it has moved.

Tests: `Moves.*`, `CapsInForce.*`, and `tests/monitor/page_changes_test.cpp`.
