# cut-undone-by-outage-record: a stale outage record brought an old cap back

**How it showed.** An outage ended for one server of four, which then enforced a cut from 40 to 10 Mbps. The replicas died, and it restarted with its record from the outage: the write that clears it had failed, or its disk had gone back.
It pledged for the old version, and the region forwarded 40 Mbps.

**Cause.** The record proves that a server was never counted as having a later version only if it cannot be stale. Neither a disk nor an unfinished write gives that.

**Fix.** The server also keeps the version in POSIX shared memory (`store/shared_number`), which changes at once, before its next message, and needs no room to be cleared. The next process believes the record only if the two agree.
The name is made of the server's id, control address and network namespace, so a process on another data directory clears it too. The file stays, so that an emptied directory still means a fresh start.

| weighed, and not built | why not |
| --- | --- |
| Ask the peers | To them, a server that was cut off and then restarted looks the same whether or not it had a lease in between |
| Vouch only once the record is cleared | It does nothing for a disk that goes back, and a server with a full disk could never vouch |
| Bind the file to the boot id and its inode | A file system that is rolled back in place keeps both |
| Drop the record | With K = 0, one restart would end every server's even share |

**Tests.** `OutageRecordTest.*`; `ScriptedOutageRecord.ADiskThatGoesBackIntoTheOutageUndoesNoCut`; `RecordFilesTest.ANumberOutlivesTheProcessWhateverBecomesOfItsDirectory`.

**Cost.** A server that reboots during an outage, or whose container gets a new `/dev/shm`, needs one of the [other two proofs](../outage-proofs.md). So does the first start after an upgrade. A server that is stopped for good during an outage leaves a file of 8 bytes in `/dev/shm` until the next boot.

**Review.** A process that could not read the copy at its start took it for zero and never cleared it, so a later one could believe it. Each process now clears it once: `OutageRecordTest.AProcessThatCouldNotReadTheMemoryVoidsItAllTheSame`.
Local clusters that ended in an outage left their copies behind. The keeper now removes them: `Outage.AClusterThatEndsInOneLeavesNothingInSharedMemory`.
The rest was read, not run. Another user can take the name first, which voids the record and is logged, but cannot forge one. A stale copy proves nothing without the same version on disk and a peer in that outage.
Two regions cannot share a name, as it holds the control address. The systemd unit's `PrivateDevices=` and `ProtectSystem=strict` leave `/dev/shm` writable.
