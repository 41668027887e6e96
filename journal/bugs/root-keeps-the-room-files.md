# After one run as root, a server could not save its records

**Found by** the tester of the fixes of leases (a model).

**How it showed.** Every write of `policy.record` and `witness.record` failed, and after a restart under `even-shares` the server forwarded
nothing.

**Cause.** Two fixes crossed. The files that [set room aside](full-disk-keeps-withdrawn-policy.md) were not
[given to the directory's owner](trust-disk-by-hand-locks-out-unit.md).

**Fix.** They are. It costs nothing.

**Test.** `RecordFilesTest.TheRoomThatRootSetsAside*`.
