# mended-disk-follows-withdrawn-policy: a disk that had failed for a while brought a policy back

It is a case of [withdrawn-policy-comes-back](withdrawn-policy-comes-back.md), and 0.4.0 has it too.

**Found by** the tester of the fixes to leases (a model).

**How it showed.** A server's disk was read-only, and one allocator down, while `even-shares` was withdrawn with `--wait`. A reboot mended the disk, and those two were cut off together. A strict cap carried 125%.

**Cause.** A record that takes no write is not believed, but only while the disk stays broken. The next process cannot tell that the last one failed to write.

**Fix.** The record has a copy in the machine's memory, which is written as each version goes into force. The next process takes the newer of the two.
That also covers a crash before the sync, and a disk that is emptied or put back to an image.

**Tests.** `StandingPolicy.NorOnAnOldDiskUnlessTheMachineHasRebooted`, `StandingPolicy.IsFollowedOnAnEmptyOrBrokenDisk*`. The tester's steps, which restart only the process, gave 99% in one run.

**Cost.** One file in `/dev/shm` for each server, which the control thread writes anew for each batch of changes.

**After a real reboot,** a disk that took no write from some moment on is byte for byte that of a server which lost power at that moment. So such a server [follows no policy until it has had a proof](withdrawn-policy-comes-back.md): `StandingPolicy.StaysWithdrawnOnADiskThatFailedMeanwhile`.

**A wrong guess.** To keep only the version in memory would stop a zone that is killed under many writes, as the deltas on its disks would not reach that version.
