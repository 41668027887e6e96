# lease-after-an-hour: no lease was renewed after an hour without a fault

**How it showed.** From 3,600.4 s after its first lease, every server lost its lease each 400 ms, and a full cap got 39 to 70%. Seven noticed stops of a clock did the same, as each moves the stamps ten minutes ahead.

**Cause.** A replica says for how long it has counted a server without a break, from the stamp of the first such heartbeat. Stamps can be ordered only within an hour, so the span then read as zero, which renews nothing.

**Fix.** That stamp follows the newest at 800 ms, which is as far back as any answer reaches. A longer reach for all stamps would only have moved the limit, and would mistake other processes' stamps more often.

**Twins.** Each comparison of stamps in `lease/` and each span that saturates on the wire was read. Four were wrong: [a stopped replica](stopped-replica-stops-renewing.md), [roll calls](roll-calls-ignored.md),
[a version bound's age](cut-undone-in-long-outage.md) and [a reminder's](headless-wake-leaks.md). The others understate a silence or ignore a waiver, which is the safe side.

**Tests.** `LongRun.AHealthyServerKeepsItsLeaseForOverAnHour` and `LongRun.AServerKeepsItsLeaseAfterSevenShortStopsOfItsClock`. The simulator now has an age (`Plan::age`, `--age-minutes`), and `Aged.*` plays schedules after 61 minutes,
73 minutes and 26 hours, and faults that last that long. An hour of four servers takes about 5 s, so only a region of one server runs through the 26 hours; larger ones are paused or down for them.

**Cost.** None.

**Review.** With this fix and [the next](stopped-replica-stops-renewing.md) taken out, its tests fail, and so does the simulator's `age` check. 16 storms after 62 minutes passed. So did 144 regions in which each node had been stopped, paused, dead or cut off for 10 s to 75 minutes, at random.
