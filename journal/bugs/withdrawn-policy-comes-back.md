# withdrawn-policy-comes-back: a restarted server obeyed an older table's outage policy

Mended, but for a server that also loses its disk. On real processes, a strict cap got 133% for as long as a partition lasted, though the policy was `stop`.

1. The policy is set to `even-shares`, and then back to `stop`. Every server applies that.
2. One zone of three is cut off, and restarts. Its allocator has the last change in its log, but no longer knows that it was committed. An allocator that had missed the change, or is on an old disk, does as well.
3. The zone's two servers load that allocator's table, can prove nothing, and each take a sixth of every cap by its policy.

It was found by chance: after a cold start with two zones of three, `status` named a policy that had been withdrawn.

| option | verdict |
| --- | --- |
| Follow a policy only from a table that a lease has proved | No. A server that restarts during an outage would stop, and the policy is for outages |
| Have the allocator hold back a table that it cannot vouch for | No, for the same reason. Nor can an allocator that was cut off know what it lacks |
| Note each change of the policy on the server's disk, with its version | Chosen. An older table gets the stricter of the two policies. A region that never sets one writes nothing |

The record can only forbid, so an old or lost one is no worse than none. A server that has lost it, and reaches only nodes that are as far behind, cannot tell that from a region in which the policy still stands.
