# No alert fired while changes were refused

**How it showed.** An independent tester ran Prometheus with the shipped rules through three faults: two of three replicas with full disks, one replica cut off, and a server with a stuck disk.
None fired an alert. In the last, `status` was healthy too, while 44 of 51 MB of usage were only in memory.

**Cause.** Each rule watched one symptom, and none these. Replicas knew nothing of servers' disks.

**Fix.** Allocators export the number of problems that `status` shows, and `TidegateRegionUnhealthy` fires on it, so a new kind of problem needs no new rule.
A server's heartbeat says whether its disk fails: a write of its usage has failed within 3 s, its monitor's thread has not turned for 10 s, or its witness cannot save. `status` names those servers.

**Tests.** `BadDisk.StatusNamesAServerWhoseDiskIsStuck`, `Prometheus.FiresEachAlertOnItsFault` and `alerts_test.yml`. In the tester's three runs the alert now fires, and in the control none does.

**Review.** Three tests had never been seen to fail, and now have. `alerts_test.yml` fails with the earlier rules, at `TidegateRegionUnhealthy`. Without the gauge of problems, `Prometheus.FiresEachAlertOnItsFault` fails at that gauge and at that alert.
`MetricsTest.WhatIsTooBig*` fails without its series.

**Cost.** A fault that has an alert of its own raises this one too after a minute. Each scrape of an allocator builds its status.

**Twins.** Another tester lost all traffic with no alert in two ways. Servers that were leased but had no route now raise the new alert. Packets that were too big for the next hop were missing from `server_dropped_bytes_total`,
and so from `TidegateDropsBelowCap`: `MetricsTest.WhatIsTooBig*`.
