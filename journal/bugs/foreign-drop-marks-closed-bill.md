# Another program's drop marked a closed bill

**Found by** the tester of the fixes of bills (a model).

**How it showed.** A drop 7 s into an interval put a gap into the one before, which had been served as whole. No release had it.

**Cause.** A drop in the device's queue marked as many seconds as a narrow link does, which is ten.

**Fix.** It marks the time in which it looks for datagrams without a timestamp.

**Test.** `HopWatch.ADropInTheDevicesQueue*`, and the tester's scene on real processes.

**Cost.** None.
