# The days that no server held were billed as 0, with no gap

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the loss of every allocator's disk, a restore and `adopt`, a period three days back had 0 bytes and 0 gaps.

**Cause.** Nothing told the new books how far back the lost region went, so a report began with the oldest statement that was left.

**Fix.** A serial below the region's own first one comes from another region, and holds the second at which that region began to give such serials. From the oldest such serial's second up to the founding, time needs the proof of a lost period. That works even if every server's disk is lost too. A region whose groups are all its own shows nothing before its start, as before.

**Tests.** `EarlierRegionTest.SoIsUsageThatNoServerHolds*`.

**Cost.** A region that is filled from another's backup shows gaps for the time before its creation, even if the other still runs. It cannot tell the two cases apart.

**Ruled out.** A gap before every region's start, which would mark each new region's first month.
