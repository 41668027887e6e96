# Deleting a group took its bytes out of its pool

A customer could fill a pool through one group, have that deleted, and use the quota again.

**Fix.** A `Departure` keeps the group's pool and quota, and `QuotaCounts` goes on counting it until the month ends. It counts by what it used beyond
its own allowance, and only while the pool has a group that is as old as the deletion.

| other rule | why not |
| --- | --- |
| All its bytes stay, and its quota goes | The others would be bound for bytes that it had paid for |
| Its bytes and its quota stay | Deleting a group and making it again would add a quota each time |
| No test of age | The next customer to get that pool's name would start with a stranger's bytes |

**What is left.** A group that is moved out of its pool still takes its bytes along, as they then count against its next quota. A restore into another
region does not bring a deleted group's bytes.

**Tests.** `PoolCounts.*`.
