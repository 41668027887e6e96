# very-many-busy-groups: a server with traffic in very many groups loses its lease (open)

**How it showed.** An attached server in a region of 1,200,000 groups got 70,000 packets a second, spread over all groups by Zipf's law.
That is about 30,000 groups in each second and 200,000 in twelve. Its threads and the allocator shared one core.
In two runs of three it lost its lease again and again, and forwarded 1 to 6% of the packets for as long as they came.

**Causes.** The thread that renews the lease also does two kinds of work in one go:

- It collects each second's usage. That took 110 ms of CPU, and a lease can be as short as 170.
- It visits every gate when a lease ends, and again when one begins. So one lapse can cause the next.

**What was mended.** CPU milliseconds for 300,000 gates with one worker, in three runs each:

| | a collection | a lapse and a new lease |
| --- | --- | --- |
| Before | 222 to 294 | 218 to 339 |
| The passes prefetch each gate's lane | 258 to 329 | 174 to 222 |
| A collection skips the gates that have only passed packets | 85 to 92 | 203 to 357 |

The lapse now gathers what the collections have left. In one more run of the same traffic, the server lost its lease twice in the first two seconds, and then forwarded 99.6 to 100%.

**What is left.** Both still grow with the groups that have traffic: `Worker.KnownIssueTrafficInVeryManyGroups*`.
And a group beyond the first 40,000 has no lane after 10 s without a packet, so 20 to 40% of that traffic went to the daemon.

The remedy for both is a lane that needs no gate while its cap is on the default slice. All such lanes would follow the lease and the default slice together, and a gate would take its lane over as if that were full.
That changes what a cut must wait for, so it needs the simulator's proof, and was not built.
