# An old disk hid a run that no replica heard

**Fixed for a run that any node hears. Open for one that no node hears,** which forwards only under `forward-all` or on trial.

**How it showed.** A server stopped in order, and its disk was copied. It started again and forwarded, and no replica heard of it from the start of that run to its end, as in an outage. Then it started on the copy, and stated that it had been off since its stop.
The bill lacked the run, with no gap. A review found it.

**Cause.** Only the server's disk and the books knew of runs. An earlier version of this file argued that no fix exists, since those are the same as if the server had stayed off. That left out the other servers, without which a server that reaches no replica gets neither a table nor an even share.

**Fix.** A server whose start no majority has booked after 200 ms tells its peers in which second it started, 16 at a time. Each puts that in its next statement, and syncs it.
A book that finds such a second unrecorded doubts the idle time from there to the next recorded second (`telemetry/billing/recovery/sightings`). A server's very first run is covered in the same way.

**Tests.** `LostRunTest.*` in `telemetry_test`.

**Cost.** Sixteen small messages each time that such a server urges the replicas, which is every 30 s in a long outage. One more statement and sync on each peer that hears it.

**What stays open, and why.** Take two histories. In one the server stays off from its stop. In the other it runs, exchanges no message with any node, and gets back the disk of its stop. Every disk and every message is the same in both, so a bill is too.
It could show a gap in both only by doubting all downtime for good, after every planned restart.

Asking that a replica vouch for the downtime does not help. A replica can say only that it ran and did not hear the server, which is true in both histories. Doubting just the downtime in which no majority ran would mark every planned stop of a whole region, and still miss a server that is cut off.

A server in the second history has no table of groups, so it forwards nothing unless the operator has waived the caps. It could not put its bytes down to any group either: on a disk that is kept, those seconds are a gap with no bytes.
`LostRunTest.KnownIssue*` shows the case.

**A peer's word could be lost too,** as a model that listed the known bugs pointed out. Books did not copy it from each other, so it went if every allocator's disk was replaced in turn before the server was back. From level 2 they copy it (`LostRunTest.SoDoBooksThatReplaceThem*`).
It is still lost if every peer that heard it loses its disk before a replica hears that peer. All surviving disks are then as if the server had stayed off, so the proof holds there too. Those peers' own time is a gap, so the interval in which the run began is marked, though not under its server's name.

**Review.** The proof holds. The order for `forward-all` is given to the server directly and is not stored, so it tells the two histories apart no better.
A server on trial could refuse to call any downtime idle. That was left out, as every planned restart of a trial would then be a lasting gap.

A second review looked for something outside the file that could tell them apart. The machine's boot id changes at every reboot in both histories, and the file's inode and times come back with an image of the disk.
