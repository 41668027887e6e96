# A segment was billed for its whole packet, if a tunnel's queue had cut that

**Found by** a fixer (a model), with a tester's random wirings.

**How it showed.** Offloaded packets went into another member's tunnel that had a `tbf` queue. The sender was billed 204% of what arrived, with a gap.

**Cause.** The segments shared one record, so the first to leave was billed for those that the cap dropped.

**Fix.** The record has the length of a full segment. The first one below shows what the tunnel adds, and each then has its own inner length.

**Test.** `Tunnels.test_bills_each_segment_by_itself_*`.

**Cost.** The new fields first took 0.26 MB for each processor, which failed the test of kernel memory. A record now keeps only 16 bits of each copy's path.
