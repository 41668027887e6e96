# mended-disk-follows-withdrawn-policy: a disk that had failed for a while brought a policy back

Open. It is a case of [withdrawn-policy-comes-back](withdrawn-policy-comes-back.md), and 0.4.0 has it too.

**Found by** the tester of the fixes to leases (a model).

**How it showed.** A server's disk was read-only, and one allocator down, while `even-shares` was withdrawn with `--wait`. A reboot mended the disk, and those two were cut off together. A strict cap carried 125%.

**Cause.** A record that takes no write is not believed, but only while the disk stays broken. The next process cannot tell that the last one failed to write.

**To try.** The running server knew. `outage-policy --wait` could refuse to count it, and name it. That would tell the operator, but not stop the server, and has not been built.

**Test.** `StandingPolicy.KnownIssueStaysWithdrawnOnADiskThatFailedMeanwhile`.
