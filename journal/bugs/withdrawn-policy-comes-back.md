# withdrawn-policy-comes-back: a restarted server obeyed an older table's outage policy

On real processes, a strict cap got 133% for as long as a partition lasted, though the policy was `stop`.

1. The policy is set to `even-shares`, and then back to `stop`. Every server applies that.
2. One zone of three is cut off, and restarts. Its allocator has the last change in its log, but no longer knows that it was committed. An allocator that had missed the change, or is on an old disk, does as well.
3. The zone's two servers load that allocator's table, can prove nothing, and each take a sixth of every cap by its policy.

It was found by chance: after a cold start with two zones of three, `status` named a policy that had been withdrawn.

| option | verdict |
| --- | --- |
| Follow a policy only from a table that a lease has proved | No. A server that restarts during an outage would stop, and the policy is for outages |
| Have the allocator hold back a table that it cannot vouch for | No, for the same reason. Nor can an allocator that was cut off know what it lacks |
| Note each change of the policy on the server's disk, with its version | Chosen. An older table gets the stricter of the two policies. A region that never sets one writes nothing |

The record [now holds every version](restart-under-policy-undoes-block.md). A server without one follows no policy, unless it has had a proof: `StandingPolicy.NorIfTheServerHasLostItsDisk`.
So a server on an empty disk that can prove nothing stays stopped.

**After a reboot.** A disk from an image is, byte for byte, that of a server which was off since the image was taken. Stopping is safe in both histories.
So the first option now applies after a reboot, and only then: the copy in `/dev/shm` says whether the record has had a proof since. Without that mark, a second restart would have believed what the first had copied from the old disk.
The tests are `StandingPolicy.ThatWasWithdrawnDoesNotComeBackWithADisk*` and `*IsFollowedAfterARebootOnly*`.

**Cost.** A zone that reboots while it is cut off forwards nothing until it has a proof or an override. Five tests had asked for the policy after a reboot, and now restart only the processes.
The simulator's schedules set no policy, so they are as before. A time limit on the record was weighed too: it rests on wall clocks, and the policy would still return within it.

**What the argument did not cover.** Two other models checked it. It holds only after a reboot, and only for a disk that has a record.

| case | now |
| --- | --- |
| An image, a failed write or a crash before the sync, with no reboot | [The machine's memory has the record](mended-disk-follows-withdrawn-policy.md) |
| An empty disk beside a peer that missed the withdrawal | A peer's table no longer counts: `StandingPolicy.NorOnAnEmptyDiskBeside*`. The cost is that a new or rebooted machine with an empty or broken disk follows no policy, and needs proof or the override |
