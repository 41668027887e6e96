# A usage file that could not be synced kept an allocator from starting

**Found by** the tester of the fixes to state (a model). It came with [the sync at the start](copied-directory-loses-changes.md), so no release has it.

**How it showed.** With every sync of `telemetry.db` failing, a restarted allocator exited with 1, though its log was sound.

**Cause.** The failure of any file in the directory was fatal.

**Fix.** Only those of the log and the snapshot are. Others are logged.

**Test.** `FileDiskTest.OnlyItsOwnFilesStopAStart*`.
