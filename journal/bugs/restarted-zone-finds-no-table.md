# restarted-zone-finds-no-table: a restarted zone asked only its own servers for a table

**Found by** the tester of zones and outages (a model).

**How it showed.** 96 servers took turns in three zones. In an outage one zone restarted, and its 32 servers had no table after 20 s.

**Cause.** Each picked 32 peers from the region file at a fixed stride, which was 3, and never asked others.

**Fix.** `base/spread` gives each zone its part, and keeps no stride within one. A server goes round all peers of its file, in that order.

**Tests.** `RegionFile.AServersSeedsAreAllItsPeersAndTheFirstAreOfEveryZone`, `Spread.*`.

**Cost.** None measured.
