# After a run under sudo, the service could keep no file in `/dev/shm`

**Found by** a tester (a model), by reading.

**How it showed.** The service's user could not write a file whose name root had used. By reading, it then had no copy of the outage policy until a reboot.

**Cause.** Only its owner can remove a file there, and root's had the name.

**Fix.** A file takes a second name if the first is another user's. Root removes both.

**Test.** `SharedFile.RootsFileDoesNotBlock*`.
