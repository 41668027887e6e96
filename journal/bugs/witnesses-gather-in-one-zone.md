# witnesses-gather-in-one-zone: all witnesses were in one zone

**Found by** the tester of zones and outages (a model).

**How it showed.** 256 servers took turns in two zones. The loss of one zone stopped every change.

**Cause.** The leader picked 128 witnesses at a fixed stride, and knew no zones.

**Fix.** Witnesses, seeds and collectors are picked by one function, `pick_spread()`, which gives each zone its part.

**Tests.** `Spread.*`, for every size up to 1,024 with two to five zones.

**Cost.** In a region of over 128 servers, the list of witnesses changes when the lead passes between releases.

**Tried first.** Offsets by the golden ratio. With 442 servers in unnamed racks that take turns, they left a rack out.
