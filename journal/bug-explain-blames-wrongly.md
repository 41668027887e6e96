# explain-blames-wrongly

**Open in part.** One case of three is fixed.

| how it showed | cause | state |
| --- | --- | --- |
| 8 Mbps under a cap of 10, with its server paused for 3 s: "offered more than its cap", with a peak of 19 to 32 Mbps | The socket's backlog is read, and mostly dropped, in the second after the stall | Fixed. `telemetry/backlog` moves those drops back to the seconds of the stall, up to the mean rate, as dropped without a lease. A stall is known by its averaged seconds, or by a lease that ran out |
| 20 Mbps from a 40 Mbps group to a 10 Mbps one: the sender has "Nothing was dropped", and the region forwards 19.9 of 30 Mbps | Only the cap that refuses a packet counts it, and the region's total adds both ends of a packet | Open |
| 20 Mbps at a ceiling of 10 without a majority: 17.5 Mbps "below the cap", where 7.5 are | A ceiling's drops are folded into its group's line, and judged by the group's room | Open |

**Tests.** `Backlog.*` in `telemetry_test`. The open cases are `Blame.KnownIssue*` in `monitor_test`.

**Cost.** None to the packet path. The page's tiles, which show a single second, still count that one second's backlog as over the cap.

**What was considered for the rest.** Nothing was built. A server can bound a ceiling's room by itself, which is right for one carrier and wrong for several. One more column for the
sum of the ceilings is wrong when servers carry different ones. An exact answer needs a row for each ceiling and second. The pair needs two more counters on the packet path.
