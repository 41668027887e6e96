# A server's old disk erased booked bytes

**How it showed.** A server came back on an image made during a planned stop, and stated that it had carried nothing since. Its lost bytes left no gap. A replica that had been away booked that, and the others adopted its interval, because it covered more seconds.

**Cause.** Statements for downtime looked like recorded ones, and books were compared by counts of seconds.

**Fix.** Such statements are marked idle, and a replica believes one only if the server's account ends in a stop; otherwise its seconds are doubted. Coverage now holds three sets of seconds for each server: recorded, idle and doubted.
Sums are adopted only from a book whose recorded seconds include ours, and never if one would fall. Idle and doubted seconds are merged by union, so one replica's doubt reaches all. A server has the first statement of each run booked at once,
so that even a short run is known.

**Tests.** `OldDiskTest.*` in `telemetry_test`, and `BillCheck.*` in `monitor_test`. Two of the four stories failed before the fix. `LostDisksTest.*` tries random ones; its seeds 166 and 178 left replicas
apart while the end of an idle statement still counted against adopting an interval.

**Cost.** The format stays 1: a coverage row without the sets means its first seconds. After an old disk, all the downtime is a gap. A run of which no replica ever heard, and whose disk is then put back, still leaves no trace.

**Review.** The tests fail with their rules removed, and both reproductions pass. The union of idle seconds let one replica erase the others' gap ([absent-replica-misjudges-gaps](absent-replica-misjudges-gaps.md)), and a power cut made an old disk of every node ([power-cut-erases-usage](power-cut-erases-usage.md)). Both are fixed.
